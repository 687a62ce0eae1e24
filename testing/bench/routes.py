#!/usr/bin/env python3
"""Times each route of a gateway on short and long requests, and checks every answer.

    cargo build --release
    testing/bench/routes.py                    # on micro, which also takes a chat of 100,000 tokens
    testing/bench/routes.py --model smollm2    # with a real tokenizer and chat template

It prints medians in milliseconds. "Added" is the time to a stream's first token, less the time for which the gateway
says in `Server-Timing` that it waited for the server. It fails if that is 3 ms or more for a typical request.
"Cold" is the same for the first request of its kind. TOLLGATE names another binary.
"""

import argparse
import http.client
import json
import sys
import time
from dataclasses import dataclass, field
from statistics import median
from typing import Any
from urllib.parse import urlsplit

from overload import Market, running_market

GOAL_MS = 3
LONG_TOKENS = 100_000
SENTENCE = "The harbour master logs each ship, its cargo and its berth. "

Json = dict[str, Any]


def record(properties: Json) -> Json:
    return {"type": "object", "properties": properties, "required": list(properties), "additionalProperties": False}


def tools(is_strict: bool) -> list[Json]:
    parameters = record({"ship": {"type": "string"}, "berth": {"type": "integer"}, "side": {"enum": ["port", "aft"]}})
    tool = {"description": SENTENCE, "parameters": parameters, "strict": is_strict}
    return [{"name": f"log_{no}", **tool} for no in range(8)]


@dataclass
class Case:
    """One chat, which each API spells in its own way."""

    name: str
    turns: int
    sentences_a_turn: int
    is_typical: bool = True
    tools: list[Json] = field(default_factory=list)
    schema: Json | None = None
    max_tokens: int = 8

    def bodies(self) -> dict[str, Json]:
        text = SENTENCE * self.sentences_a_turn
        messages = [{"role": ("user", "assistant")[turn % 2], "content": text} for turn in range(self.turns)]
        chat: Json = {"messages": messages, "tools": [{"type": "function", "function": it} for it in self.tools]}
        responses: Json = {"input": messages, "tools": [{"type": "function", **it} for it in self.tools]}
        renamed = [{key.replace("parameters", "input_schema"): value for key, value in it.items()} for it in self.tools]
        anthropic: Json = {"messages": messages, "tools": renamed}
        if self.schema:
            chat["response_format"] = {"type": "json_schema", "json_schema": {"schema": self.schema}}
            responses["text"] = anthropic["output_config"] = {"format": {"type": "json_schema", "schema": self.schema}}
        bodies = {"/v1/chat/completions": chat, "/v1/responses": responses, "/v1/messages": anthropic}
        return bodies if self.tools or self.schema else {**bodies, "/v1/completions": {"prompt": text * self.turns}}


LARGE_SCHEMA = record({f"field_{no}": {"enum": [f"{no}-{option}" for option in range(8)]} for no in range(100)})
CASES = [
    Case("short", 1, 1),
    Case("4 KB", 7, 10),
    Case("4 KB, 8 tools", 7, 10, tools=tools(False)),
    Case("4 KB, 8 strict tools", 7, 10, tools=tools(True)),
    Case("schema of 100 fields", 1, 1, is_typical=False, schema=LARGE_SCHEMA, max_tokens=4000),
]
LONG = Case("100,000 tokens", 101, 17, is_typical=False)


@dataclass
class Timed:
    """A response's body, or each event of a stream."""

    parts: list[Json]
    first_ms: float
    added_ms: float
    whole_ms: float


class Client:
    """Keeps one connection, and sends what an SDK's first try does."""

    def __init__(self, market: Market) -> None:
        self.model = market["model"]
        self.connection = http.client.HTTPConnection(urlsplit(market["gateway"]).netloc)
        self.headers = {"authorization": f"Bearer {market['api_key']}", "x-stainless-retry-count": "0"}

    def call(self, path: str, body: Json | None = None) -> Timed:
        data = json.dumps({"model": self.model, **body}).encode() if body else None
        began = time.perf_counter()
        self.connection.request("POST" if body else "GET", path, data, self.headers)
        response = self.connection.getresponse()
        first_line = response.readline()
        first_ms = 1000 * (time.perf_counter() - began)
        text = first_line + response.read()
        whole_ms = 1000 * (time.perf_counter() - began)
        assert response.status == 200, text
        lines = [line.removeprefix(b"data: ") for line in text.split(b"\n")]
        waited_ms = float(response.headers.get("server-timing", "=0").partition("=")[2])
        return Timed([json.loads(it) for it in lines if it.startswith(b"{")], first_ms, first_ms - waited_ms, whole_ms)


def receipt_tokens(parts: list[Json]) -> list[int]:
    [receipt] = [it["receipt"] for it in (part.get("response", part) for part in parts) if "receipt" in it]
    return list(receipt["tokens"])


def text_of(part: Json) -> str:
    """The text of a whole response or of one event, in any of the APIs."""
    match part:
        case (
            {"choices": [{"text": str(text)} | {"message": {"content": str(text)}} | {"delta": {"content": str(text)}}]}
            | {"output": [{"content": [{"text": str(text)}]}]}
            | {"content": [{"text": str(text)}]}
            | {"delta": str(text) | {"text": str(text)}}
        ):
            return text
    return ""


def show(*cells: str | float) -> None:
    print("|", " | ".join(it if isinstance(it, str) else f"{it:.1f}" for it in cells), "|", flush=True)


def time_purchases(client: Client, case: Case, repeats: int) -> float:
    """Gives the most that the gateway adds on any route. With one seed, all the chats must buy the same tokens."""
    expected: dict[bool, list[int]] = {}
    worst_ms = 0.0
    for path, body in case.bodies().items():
        request = {**body, "seed": 1, "max_tokens": case.max_tokens}
        cold, *streams = [client.call(path, {**request, "stream": True}) for _ in range(1 + repeats)]
        wholes = [client.call(path, request) for _ in range(1 + repeats // 4)]
        tokens = expected.setdefault("prompt" in body, receipt_tokens(cold.parts))
        text = client.call("/detokenize", {"tokens": tokens}).parts[0]["prompt"].removesuffix("<|im_end|>")
        for answer in [cold, *streams, *wholes]:
            assert (receipt_tokens(answer.parts), "".join(map(text_of, answer.parts))) == (tokens, text), answer
        for name, allowed in (case.schema or record({}))["properties"].items():
            assert json.loads(text)[name] in allowed["enum"], text
        added_ms = median(it.added_ms for it in streams)
        first_ms = median(it.first_ms for it in streams)
        show(case.name, path, median(it.whole_ms for it in wholes), first_ms, added_ms, cold.added_ms)
        worst_ms = max(worst_ms, added_ms)
    return worst_ms


def time_query(client: Client, name: str, path: str, body: Json | None, repeats: int) -> Json:
    """Gives the response, which must be the same each time."""
    answers = [client.call(path, body) for _ in range(repeats)]
    assert all(it.parts == answers[0].parts for it in answers)
    show(name, path, median(it.whole_ms for it in answers), "", "", "")
    return answers[0].parts[0]


def time_tokenizing(client: Client, case: Case, repeats: int) -> None:
    bodies = case.bodies()
    tokens = time_query(client, case.name, "/tokenize", bodies["/v1/chat/completions"], repeats)["tokens"]
    counted = time_query(client, case.name, "/v1/messages/count_tokens", bodies["/v1/messages"], repeats)
    text = time_query(client, case.name, "/detokenize", {"tokens": tokens}, repeats)["prompt"]
    assert counted["input_tokens"] >= len(tokens) >= (LONG_TOKENS if case is LONG else 1)
    is_steered = bool(case.schema) or any(tool.get("strict") for tool in case.tools)
    assert (counted["input_tokens"] > len(tokens)) == is_steered, "the count includes the steering"
    assert text.count(SENTENCE.strip()) == case.turns * case.sentences_a_turn + len(case.tools)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", default="micro")
    parser.add_argument("--repeats", type=int, default=21, help="of each typical request; the others get a seventh")
    args = parser.parse_args()
    worst_ms = 0.0
    with running_market(1, args.model) as market:
        client = Client(market)
        show("Request", "Route", "Whole", "First token", "Added", "Cold")
        print("|---|---|--:|--:|--:|--:|")
        [model] = time_query(client, "", "/v1/models", None, args.repeats)["data"]
        for case in CASES + [LONG] * (model["context_length"] > LONG_TOKENS):
            repeats = args.repeats if case.is_typical else max(1, args.repeats // 7)
            added_ms = time_purchases(client, case, repeats)
            worst_ms = max(worst_ms, added_ms * case.is_typical)
            time_tokenizing(client, case, repeats)
        page = time_query(client, "", "/v1/answers?limit=1000", None, args.repeats)
        spent = time_query(client, "", "/v1/usage", None, args.repeats)["spent"]
        assert page["has_more"] or spent == sum(answer["price"] for answer in page["data"])
    print(f"\nThe gateway adds at most {worst_ms:.1f} ms to the first token of a typical request.")
    return int(worst_ms >= GOAL_MS)


if __name__ == "__main__":
    sys.exit(main())
