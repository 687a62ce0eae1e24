"""Says a chat as `/v1/responses` or `/v1/messages` take it, and reads their replies as a chat's."""

from typing import Any

Json = dict[str, Any]
FINISHES = {
    "completed": "stop",
    "incomplete": "length",
    "end_turn": "stop",
    "stop_sequence": "stop",
    "max_tokens": "length",
}
LAST_EVENTS = "response.completed", "response.incomplete", "message_stop"
NAMES = {"responses": {"messages": "input", "max_tokens": "max_output_tokens"}, "messages": {"stop": "stop_sequences"}}


def request(route: str | None, body: Json) -> tuple[str, Json]:
    """The path, and what is sent there."""
    if not route:
        return "/v1/chat/completions" if "messages" in body else "/v1/completions", body
    return "/v1/" + route, {NAMES[route].get(name, name): value for name, value in body.items()}


def as_chat(route: str | None, part: Json) -> Json:
    """A response, or one event of a stream."""
    kind = part.get("type")
    if not route or kind == "error":
        return part
    whole = part.get("response") or part.get("message") or part
    if route == "responses":
        blocks = [block for item in part.get("output", []) for block in item["content"]]
        delta = part["delta"] if kind == "response.output_text.delta" else ""
        finish = whole.get("status")
    else:
        blocks = part.get("content", [])
        delta = part.get("delta", {}).get("text", "")
        finish = part.get("delta", part).get("stop_reason")
    choice = {"text": delta + "".join(block["text"] for block in blocks), "finish_reason": FINISHES.get(finish or "")}
    chat = {name: whole[name] for name in ("id", "receipt", "audit", "error") if whole.get(name)}
    if choice["finish_reason"]:
        chat["usage"] = {
            "prompt_tokens": whole["usage"]["input_tokens"],
            "completion_tokens": whole["usage"]["output_tokens"],
            "steering_tokens": whole["usage"]["steering_tokens"],
        }
    return {**chat, "choices": [choice], "is_last": kind in LAST_EVENTS}
