"""A scenario and checks for all four routes, stop strings, choices, tools and publishing."""

import contextlib
import http.client
import json
import random
import threading
from collections.abc import Iterator
from time import sleep
from typing import Any

from checks import check, fits
from clients import PATIENCE, SCHEMAS, Judge, holder, read_completion
from judge_faults import QUICK_PLAYS
from market import now
from readers import transcripts_of
from scenarios import scenario

Json = dict[str, Any]
TOOL = {"type": "function", "function": {"name": "note", "strict": True, "parameters": SCHEMAS[2]}}


def post(gateway: Any, path: str, body: Json, user: str, key: str) -> tuple[Json, Json]:
    """The response, and how the attempt went."""
    headers = {"Authorization": "Bearer sk-" + user, "Idempotency-Key": key}
    attempt: Json = {"gateway": gateway.name, "sent": now(), "outcome": "broken", "status": None, "arrived": None}
    got = {}
    connection = http.client.HTTPConnection(gateway.host, 8400, timeout=PATIENCE)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        got = json.loads(response.read())
        attempt |= {"status": response.status, "outcome": "ok" if response.status == 200 else "error"}
    return got, {**attempt, "back": now()}


def buy_together(s: Any, r: random.Random, purchases: list[Json], path: str, body: Json) -> None:
    """One request, retried at either gateway, whose every choice is recorded as a purchase of its own."""
    key = f"together-{purchases[0]['n']}"
    for purchase in purchases:
        purchase |= {"user": purchases[0]["user"], "key": key, "habit": "patient", "steering": "plain"}
        s.note("purchase", **purchase)
    wanted = r.choice([1, 2])
    while wanted and now() < s.c.give_up_at:
        got, attempt = post(r.choice(s.gateways), path, body, holder(purchases[0]), key)
        for index, purchase in enumerate(purchases):
            choice = got["choices"][index] if "choices" in got else {}
            part = {**got, **choice, "choices": [choice], "usage": None, "message": None}
            calls = choice.get("message", {}).get("tool_calls")
            s.c.record(purchase, {"n": purchase["n"], **attempt, **read_completion([part]), "calls": calls})
        wanted -= attempt["outcome"] == "ok"
        sleep(r.uniform(0.1, 0.6))
    for purchase in purchases:
        s.note("purchase-end", n=purchase["n"], end="gave-up" if wanted else "ok", at=now())
        s.c.flying.discard(purchase["n"])


def buy_choices(s: Any, r: random.Random, settings: Json) -> None:
    purchases = [s.c.next_purchase({}) for _ in range(r.choice([2, 5]))]
    settings = {**settings, "max_tokens": r.choice([1, 24, 400])}
    for purchase in purchases:
        purchase["body"] = {**settings, "prompt": purchase["prompt"]}
    buy_together(
        s, r, purchases, "/v1/completions", {**settings, "prompt": [purchase["prompt"] for purchase in purchases]}
    )


def buy_call(s: Any, r: random.Random, settings: Json) -> None:
    purchase = s.c.next_purchase({"words": 5})
    purchase["body"] = {
        **settings,
        "messages": [{"role": "user", "content": purchase["prompt"]}],
        "max_tokens": 300,
        "tools": [TOOL],
        "tool_choice": "required",
        "parallel_tool_calls": False,
    }
    buy_together(s, r, [purchase], "/v1/chat/completions", purchase["body"])


def publish(s: Any, r: random.Random, settings: Json) -> None:
    id, user = s.c.some_receipt()
    s.c.published.add(id)
    _, attempt = post(s.m.nodes[s.c.sold_at[id]], f"/v1/answers/{id}/publish", {}, user, id)
    s.note("publish", id=id, **attempt)


def read_as_a_stranger(s: Any) -> None:
    stranger = Judge(s.m)
    for stranger.replica in range(5):
        pages = [stranger.ask(transcripts_of([no]))["transcripts"] for no in list(s.c.claims)]
        s.note(
            "public", at=stranger.name, back=now(), ids=[item["id"] for page in pages if page for item in page["items"]]
        )


@scenario(plays=QUICK_PLAYS, rate=15, shape={"is_varied": True})
def surface(s: Any) -> None:
    """Every route, stop strings, several choices, forced tool calls and publishing, while nodes are killed."""
    m = s.m
    over = threading.Event()

    def repeat(job: Any, r: random.Random) -> None:
        while not over.wait(0.5):
            only = [server.name for server in s.servers]
            job(s, r, {"model": m.model, "temperature": 1, "seed": r.getrandbits(62), "provider": {"only": only}})

    threads = [s.c.spawn(repeat, job, random.Random(s.r.random())) for job in [buy_choices, buy_call] * 2 + [publish]]
    for nodes in s.gateways[:1], s.servers[:1], s.roles()[:2], s.gateways:
        sleep(5)
        s.hold(s.r.uniform(0, 2), m.down(nodes))
    over.set()
    for thread in threads:
        thread.join()
    s.hold(1, m.down(m.judges, stall=True))
    read_as_a_stranger(s)


@check("85")
def tool_calls(r: Any) -> Iterator[str | None]:
    """A forced call fits its tool's schema, and is what the claim's tokens spell."""
    for a in r.of["attempt"]:
        if a["outcome"] == "ok" and "tools" in r.purchases[a["n"]]["body"]:
            calls = [call["function"] for call in a["calls"] or []]
            # The seeded models have a token for each byte, and a few for longer texts.
            spelt = bytes(token if token < 256 else 0 for token in a["receipt"]["tokens"][:-1])
            is_sound = (
                len(calls) == 1
                and calls[0]["name"] == "note"
                and fits(json.loads(calls[0]["arguments"]), SCHEMAS[2])
                and (0 in spelt or calls[0]["arguments"].encode() in spelt)
            )
            yield None if is_sound else f"purchase {a['n']} got the calls {calls} for {spelt!r}"


@check("95")
def publishing(r: Any) -> Iterator[str | None]:
    """Every replica shows a stranger each answer that was published, and none that nobody asked to publish."""
    asked = {p["id"] for p in r.of["publish"]}
    confirmed = {p["id"] for p in r.of["publish"] if p["outcome"] == "ok"}
    for public in r.of["public"]:
        for id in confirmed:
            yield None if id in public["ids"] else f"{r.when(public)} withheld {id[:8]}, which was published"
        for id in set(public["ids"]) - asked:
            yield f"{r.when(public)} gave a stranger {id[:8]}, which nobody published"
