"""Buyers who use OpenAI's own SDKs, with no Idempotency-Key, behind a proxy that loses whole responses.

The SDKs are those that .ci/install-sdks puts in target/sdks. SDKS names another such folder.
"""

import http.client
import json
import os
import random
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from clients import PATIENCE, read_completion
from market import now
from scenarios import scenario

Json = dict[str, Any]

HERE = Path(__file__).resolve().parent
SDKS = Path(os.environ.get("SDKS", HERE.parents[1] / "target/sdks"))
# With the SDKs' own pauses, these outlast every fault of the scenario.
MAX_RETRIES = 12
LOST_SHARE = 0.3


class LossyProxy(ThreadingHTTPServer):
    """Takes /N/v1/... for purchase N. It reads each response whole, and then may drop it."""

    daemon_threads = True
    request_queue_size = 512

    def __init__(self, stage: Any, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.stage = stage
        self.seed = seed
        self.users: dict[int, str] = {}

    def gateway(self, number: int) -> Any:
        """Each gateway here has a cache of its own, so a purchase keeps to one."""
        return self.stage.gateways[number % len(self.stage.gateways)]

    def note_attempt(
        self, number: int, sent: float, outcome: str, status: int | None, parts: list[Json], **more: Any
    ) -> None:
        got = read_completion(parts) | more
        if got["receipt"]:
            self.stage.c.sold_at[got["ids"][-1]] = self.gateway(number).name
            self.stage.c.receipts.append((got["ids"][-1], self.users[number]))
        gateway = self.gateway(number).name
        self.stage.note(
            "attempt", n=number, gateway=gateway, sent=sent, back=now(), outcome=outcome, status=status, **got
        )


def parts_of(reply: bytes) -> list[Json]:
    """A response, or the chunks of a stream."""
    lines = (line.removeprefix(b"data: ") for line in reply.splitlines())
    return [json.loads(line) for line in lines if line.startswith(b"{")]


class Relay(BaseHTTPRequestHandler):
    server: LossyProxy

    def do_POST(self) -> None:
        _, number_text, path = self.path.split("/", 2)
        number = int(number_text)
        body = self.rfile.read(int(self.headers["content-length"]))
        sent = now()
        upstream = http.client.HTTPConnection(self.server.gateway(number).host, 8400, timeout=PATIENCE)
        try:
            upstream.request("POST", "/" + path, body, dict(self.headers))
            response = upstream.getresponse()
            reply = response.read()
        except http.client.IncompleteRead as cut:
            events = cut.partial[: cut.partial.rfind(b"\n") + 1]
            arrived = "nothing" if events.startswith(b":") else "part"
            self.server.note_attempt(number, sent, "broken", response.status, parts_of(events), arrived=arrived)
            return
        except (OSError, http.client.HTTPException):
            self.server.note_attempt(number, sent, "broken", None, [])
            return
        finally:
            upstream.close()
        retry_count = int(self.headers["x-stainless-retry-count"])
        is_unlucky = random.Random(f"{self.server.seed} loss {number} {retry_count}").random() < LOST_SHARE
        if response.status != 200:
            self.server.note_attempt(number, sent, "error", response.status, [json.loads(reply)])
        elif is_unlucky and retry_count < MAX_RETRIES // 2:
            parts = parts_of(reply)
            self.server.note_attempt(number, sent, "error" if "error" in parts[-1] else "ok", 200, parts, is_lost=True)
            return
        self.send_response(response.status)
        for name in "content-type", "retry-after":
            if value := response.getheader(name):
                self.send_header(name, value)
        self.send_header("content-length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, format: str, *args: Any) -> None:
        pass


def call_python(job: Json) -> list[Json] | None:
    """The response or its chunks, or None if the SDK gave up."""
    import openai

    body = dict(job["body"])
    with openai.OpenAI(base_url=job["url"], api_key=job["key"], max_retries=MAX_RETRIES) as client:
        api: Any = client.chat.completions if "messages" in body else client.completions
        named = {name: body.pop(name) for name in ("model", "messages", "prompt", "stream") if name in body}
        try:
            result = api.create(**named, extra_body=body)
            return [part.to_dict(warnings=False) for part in (result if named.get("stream") else [result])]
        except openai.APIError:
            return None


class NodeSdk:
    """One Node process, which makes any number of calls at once."""

    def __init__(self) -> None:
        self.process = subprocess.Popen(
            ["node", HERE / "sdks.cjs", str(MAX_RETRIES)],
            env=os.environ | {"NODE_PATH": str(SDKS / "node/node_modules")},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.lock = threading.Lock()
        self.waiting: dict[int, SimpleQueue[list[Json] | None]] = {}
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            result = json.loads(line)
            self.waiting.pop(result["n"]).put(result["parts"])
        raise RuntimeError("the Node SDK's process has ended; has .ci/install-sdks been run?")

    def call(self, job: Json) -> list[Json] | None:
        assert self.process.stdin
        result = self.waiting[job["n"]] = SimpleQueue()
        with self.lock:
            print(json.dumps(job), file=self.process.stdin, flush=True)
        return result.get()


def buy_through_sdks(stage: Any, seed: int) -> None:
    """From now on, the stage's purchases go through the two SDKs by turns."""
    sys.path.insert(0, str(SDKS / "python"))
    os.environ["NO_PROXY"] = "127.0.0.1"
    proxy = LossyProxy(stage, seed)
    stage.c.spawn(proxy.serve_forever)
    callers = [call_python, NodeSdk().call]

    def buy(drawn: Json) -> None:
        purchase: Json = drawn | {"key": None, "habit": "patient"}
        if "seed" in purchase["body"]:
            # JavaScript's numbers hold no more.
            purchase["body"]["seed"] %= 2**53
        number = purchase["n"]
        proxy.users[number] = purchase["user"]
        stage.note("purchase", **purchase)
        url = f"http://127.0.0.1:{proxy.server_port}/{number}/v1"
        job = {"n": number, "url": url, "key": "sk-" + purchase["user"], "body": purchase["body"]}
        sent = now()
        parts = callers[number // 2 % 2](job)
        if parts:
            proxy.note_attempt(number, sent, "ok", 200, parts)
        stage.note("purchase-end", n=number, end="ok" if parts else "gave-up", at=now())
        stage.c.flying.discard(number)

    stage.c.buy = buy


@scenario(rate=15, pests=0, shape={"audited": 0, "from": ["server-0", "server-1"]})
def sdks(stage: Any) -> None:
    """OpenAI's Python and Node SDKs retry by themselves, through lost responses and faults on gateways."""
    market = stage.m
    buy_through_sdks(stage, stage.c.seed)
    for how in "kill", "term", "kill", "kill":
        stage.hold(stage.r.uniform(0, 1), market.down([stage.r.choice(stage.gateways)], how))
    stage.hold(5, market.paused(stage.gateways[:1]))
    stage.hold(5, market.paused(market.judges, stall=True))
    with market.paused(stage.servers), market.down(stage.gateways, "kill"):
        pass
    stage.recover()
