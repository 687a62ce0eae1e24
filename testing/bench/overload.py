#!/usr/bin/env python3
"""Offers a gateway twice what it can serve, from clients that keep their connections and retry as OpenAI's SDKs do.

    cargo build --release
    testing/bench/overload.py

It first finds the best goodput with few clients, and then offers twice that for 30 s. It prints one JSON object.
It fails if goodput falls under 90% of the best, if a try breaks or is refused with no time to come back,
or if the judge has claims that no client was given. It also fails if the gateway then turns out to serve more than
the best that was found, since it was not offered twice that.
TOLLGATE names another binary. The gateway is held to one core, so that it is what runs out.
"""

import argparse
import asyncio
import json
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

BINARY = os.environ.get("TOLLGATE", str(Path(__file__).resolve().parents[2] / "target/release/tollgate"))
CLIENT_PROCESSES = 2
# The SDKs' defaults.
MAX_RETRIES = 2
FIRST_PAUSE_S = 0.5
GOAL = 0.9
# How much more than the best a gateway may turn out to serve.
NOISE = 1.1

Market = dict[str, Any]
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class Tally:
    """What the clients saw."""

    delivered_at: list[float] = field(default_factory=list)
    ids: set[str] = field(default_factory=set)
    events: Counter[str] = field(default_factory=Counter)
    longest_try_s: float = 0


class Client:
    """Many users. Each opens a connection when its own are busy, and closes none."""

    def __init__(self, market: Market, users: int = 1) -> None:
        self.market = market
        self.address = urlsplit(market["gateway"])
        self.pools: list[list[Connection]] = [[] for _ in range(users)]
        self.tally = Tally()

    async def connection(self, pool: list[Connection]) -> Connection:
        while pool:
            reader, writer = pool.pop()
            if not reader.at_eof():
                return reader, writer
            writer.close()
        self.tally.events["connections"] += 1
        return await asyncio.open_connection(self.address.hostname, self.address.port)

    async def post(self, pool: list[Connection], body: str, retry_count: int) -> tuple[int, dict[str, str], bytes]:
        reader, writer = await self.connection(pool)
        head = f"authorization: Bearer {self.market['api_key']}\r\nx-stainless-retry-count: {retry_count}"
        try:
            writer.write(
                f"POST /v1/completions HTTP/1.1\r\n{head}\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()
            )
            status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
            reply = await reader.readexactly(int(headers["content-length"]))
        except (OSError, asyncio.IncompleteReadError):
            writer.close()
            raise
        pool.append((reader, writer))
        return int(status.split()[1]), headers, reply

    async def call(self) -> None:
        body = json.dumps({"model": self.market["model"], "prompt": random.randbytes(4).hex(), "max_tokens": 1})
        self.tally.events["calls"] += 1
        pool = random.choice(self.pools)
        for retry_count in range(MAX_RETRIES + 1):
            pause = FIRST_PAUSE_S * 2**retry_count * random.uniform(0.75, 1)
            began_at = time.monotonic()
            try:
                status, headers, reply = await self.post(pool, body, retry_count)
            except (OSError, asyncio.IncompleteReadError):
                self.tally.events["broken"] += 1
            else:
                if status == 200:
                    self.tally.delivered_at.append(time.monotonic())
                    self.tally.ids.add(json.loads(reply)["id"])
                    return
                self.tally.events[f"status {status}"] += 1
                self.tally.events["no retry-after"] += "retry-after" not in headers
                pause = float(headers.get("retry-after", pause))
            finally:
                self.tally.longest_try_s = max(self.tally.longest_try_s, time.monotonic() - began_at)
            if retry_count < MAX_RETRIES:
                await asyncio.sleep(pause)

    async def keep_busy(self, callers: int, end: float) -> None:
        async def caller() -> None:
            while time.monotonic() < end:
                await self.call()

        await asyncio.gather(*(caller() for _ in range(callers)))

    async def offer(self, rate: float, end: float) -> None:
        due = time.monotonic()
        async with asyncio.TaskGroup() as calls:
            while (due := due + random.expovariate(rate)) < end:
                if (wait := due - time.monotonic()) > 0:
                    await asyncio.sleep(wait)
                calls.create_task(self.call())


def run_client(market: Market, callers: int, rate: float, users: int, end: float) -> Tally:
    client = Client(market, max(1, users // CLIENT_PROCESSES))
    asyncio.run(client.offer(rate, end) if rate else client.keep_busy(callers, end))
    return client.tally


def phase(
    market: Market, seconds: float, total: Tally, callers: int = 0, rate: float = 0, users: int = 0
) -> tuple[float, Counter[str]]:
    """The answers delivered a second, and what else happened. Calls that end later count only in `total`."""
    end = time.monotonic() + seconds
    share = (market, callers // CLIENT_PROCESSES, rate / CLIENT_PROCESSES, users, end)
    with ProcessPoolExecutor(CLIENT_PROCESSES) as pool:
        tallies = [job.result() for job in [pool.submit(run_client, *share) for _ in range(CLIENT_PROCESSES)]]
    for tally in tallies:
        total.delivered_at += tally.delivered_at
        total.ids |= tally.ids
        total.longest_try_s = max(total.longest_try_s, tally.longest_try_s)
    in_time = sum(at <= end for tally in tallies for at in tally.delivered_at)
    return in_time / seconds, sum((tally.events for tally in tallies), Counter())


def claims(market: Market) -> int:
    """The judge numbers claims from 0, so the number of one more answer is the count of those before it."""
    client = Client(market)
    asyncio.run(client.call())
    judge = next(node for node in market["nodes"] if node["role"] == "judge")
    with urllib.request.urlopen(f"{judge['http']}/v1/answers/{client.tally.ids.pop()}") as response:
        return int(json.load(response)["number"])


def requests_under_way(gateway: dict[str, Any]) -> float:
    with urllib.request.urlopen(gateway["http"] + "/metrics") as response:
        lines = response.read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("tollgate_requests "))


@contextmanager
def gateway_on_one_core(market: Market, gateway: dict[str, Any]) -> Iterator[None]:
    """Starts the gateway again on the last core. The other nodes and the clients share the rest."""
    *rest, last = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, rest)
    for node in market["nodes"]:
        pin = ["taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, rest)), str(node["pid"])]
        subprocess.run(pin, stdout=subprocess.DEVNULL, check=True)
    os.kill(gateway["pid"], signal.SIGKILL)
    while is_ready(gateway):
        time.sleep(0.1)
    with subprocess.Popen(["taskset", "--cpu-list", str(last), *gateway["argv"]], stderr=subprocess.DEVNULL) as process:
        try:
            while not is_ready(gateway):
                assert process.poll() is None, "the gateway does not start"
                time.sleep(0.1)
            gateway["pid"] = process.pid
            yield
        finally:
            process.kill()


def processor_s(node: dict[str, Any]) -> float:
    user, system = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def is_ready(node: dict[str, Any]) -> bool:
    try:
        urllib.request.urlopen(node["http"] + "/readyz").close()
    except OSError:
        return False
    return True


@contextmanager
def running_market(servers: int, model: str = "tiny") -> Iterator[Market]:
    with tempfile.TemporaryDirectory() as folder:
        flags = ["--dir", f"{folder}/market", "--port", "0", "--servers", str(servers), "--watchers", "0"]
        flags += ["--model", model, "--challenge-window", "10s", "--horizon", "1h"]
        os.environ["TOLLGATE_CACHE"] = f"{folder}/cache"
        with subprocess.Popen([BINARY, "up", "--json", *flags], stdout=subprocess.PIPE) as up:
            assert up.stdout
            try:
                yield json.loads(up.stdout.readline())
            finally:
                up.terminate()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=float, default=30, help="how long the overload lasts")
    parser.add_argument("--factor", type=float, default=2, help="how many times the best goodput is offered")
    parser.add_argument("--users", type=int, default=4000, help="each keeps its connections")
    parser.add_argument("--servers", type=int, default=3)
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    with running_market(args.servers) as market, ExitStack() as stack:
        gateway = next(node for node in market["nodes"] if node["role"] == "gateway")
        stack.enter_context(gateway_on_one_core(market, gateway))
        total = Tally()
        phase(market, 3, total, callers=64)
        began_at_s = processor_s(gateway)
        steady = {callers: phase(market, 8, total, callers=callers)[0] for callers in (64, 256, 768)}
        steady_s = processor_s(gateway) - began_at_s
        best = max(steady.values())
        overload_s = [-processor_s(gateway)]
        threading.Timer(args.seconds, lambda: overload_s.append(processor_s(gateway))).start()
        ends_at = time.monotonic() + args.seconds
        goodput, events = phase(market, args.seconds, total, rate=args.factor * best, users=args.users)
        tail_s = time.monotonic() - ends_at
        while requests_under_way(gateway) > 0:
            time.sleep(0.2)
        afterwards = phase(market, 8, total, callers=max(steady, key=steady.__getitem__))[0]
        # An order that failed at the gateway can still be claimed.
        time.sleep(5)
        claimed = claims(market)

    # The last of these is what the gateway would have served with all of its core.
    capacity = max(best, afterwards, goodput, 8 * sum(steady.values()) / steady_s)
    failures = {
        "the load was too light": events["calls"] / args.seconds * NOISE < args.factor * capacity,
        "goodput fell": goodput < GOAL * max(best, afterwards),
        "tries got no time to come back": events["broken"] + events["no retry-after"] > 0,
        "claims and answers differ": not claimed == len(total.delivered_at) == len(total.ids),
    }
    result = {
        "failures": [name for name, has_failed in failures.items() if has_failed],
        "goodput_afterwards": round(afterwards),
        "longest_try_s": round(total.longest_try_s, 1),
        # Clients sleep through two refusals' Retry-After.
        "last_call_ended_after_s": round(tail_s),
        "goodput_by_callers": {callers: round(rate) for callers, rate in steady.items()},
        "offered_per_s": round(events["calls"] / args.seconds),
        "goodput_per_s": round(goodput),
        "share_of_best": round(goodput / best, 3),
        # Under 1 if the core was shared, or something else ran out first.
        "gateway_core_share": {"steady": round(steady_s / 24, 2), "overload": round(sum(overload_s) / args.seconds, 2)},
        # These depend less than the rates do on what else the machine is doing.
        "gateway_ms_per_answer": {
            "steady": round(1000 * steady_s / (8 * sum(steady.values())), 2),
            "overload": round(1000 * sum(overload_s) / (args.seconds * goodput), 2),
        },
        "overload": dict(events),
        "delivered": len(total.delivered_at),
        "distinct": len(total.ids),
        "claimed": claimed,
    }
    print(json.dumps(result))
    return int(any(failures.values()))


if __name__ == "__main__":
    sys.exit(main())
