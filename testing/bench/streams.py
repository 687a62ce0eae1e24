#!/usr/bin/env python3
"""Holds 10,000 streams open at once at one gateway, and reads each to its receipt.

    cargo build --release
    testing/bench/streams.py

It prints one JSON object. It fails unless so many streams were between their first token and their last at one
moment, and every one ended whole. The gateway has its default settings. A toy model would finish a stream before
the next had begun, so the servers share the scraps of one busy core until all have. They take only what they can
finish in half a minute. With too many `--tokens` streams wait to begin, and with too few they end too soon.
TOLLGATE names another binary.
"""

import argparse
import asyncio
import json
import os
import resource
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from overload import Market, claims, processor_s, running_market

GOAL = 10_000
OPENING_S = 40
OPENED_PER_S = 800
STREAMS_A_STEP = 10


class Streams:
    """Clients that each read one stream."""

    def __init__(self, market: Market, tokens: int) -> None:
        self.market = market
        self.tokens = tokens
        self.sent = 0
        self.begun = 0
        self.open = 0
        self.most_open = 0
        self.ends: Counter[str] = Counter()

    async def read(self, number: int) -> None:
        address = urlsplit(self.market["gateway"])
        request = {"model": self.market["model"], "prompt": [1], "seed": number, "max_tokens": self.tokens}
        body = json.dumps(request | {"stream": True, "ignore_eos": True, "temperature": 0})
        head = f"authorization: Bearer {self.market['api_key']}\r\nx-stainless-retry-count: 0\r\nconnection: close"
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        writer.write(f"POST /v1/completions HTTP/1.1\r\n{head}\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())
        status = (await reader.readline()).decode().strip()
        self.begun += 1
        self.open += 1
        self.most_open = max(self.most_open, self.open)
        rest = await reader.read()
        self.open -= 1
        writer.close()
        is_whole = b'"receipt"' in rest and b"data: [DONE]" in rest
        message = rest.rpartition(b'"message":')[2][:60].decode(errors="replace")
        self.ends["whole" if is_whole else f"{status} {message}"] += 1

    async def read_all(self, under_way: int, opening: int) -> None:
        cores = sorted(os.sched_getaffinity(0))
        pin_lanes(self.market, cores[-1:], os.SCHED_IDLE)
        busy = subprocess.Popen(["taskset", "-c", str(cores[-1]), "timeout", str(OPENING_S), "sha1sum", "/dev/zero"])
        began_at = time.monotonic()
        async with asyncio.TaskGroup() as readers:
            while self.most_open < GOAL and (seconds := time.monotonic() - began_at) < OPENING_S:
                await asyncio.sleep(STREAMS_A_STEP / OPENED_PER_S)
                if self.sent - self.begun >= opening or self.sent - self.ends.total() >= under_way:
                    continue
                for _ in range(STREAMS_A_STEP):
                    readers.create_task(self.read(self.sent))
                    self.sent += 1
                if self.sent % 1000 == 0:
                    print(f"{seconds:.1f} s: {self.sent} sent, {self.begun} begun, {self.open} open", file=sys.stderr)
            busy.terminate()
            pin_lanes(self.market, cores, os.SCHED_OTHER)


def pin_lanes(market: Market, cores: list[int], policy: int) -> None:
    """Moves the threads on which servers run the model."""
    for server in (node for node in market["nodes"] if node["role"] == "server"):
        for thread in Path(f"/proc/{server['pid']}/task").iterdir():
            # Other threads come and go.
            with suppress(FileNotFoundError, ProcessLookupError):
                if (thread / "comm").read_text() == "lane\n":
                    os.sched_setaffinity(int(thread.name), cores)
                    os.sched_setscheduler(int(thread.name), policy, os.sched_param(0))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--streams", type=int, default=10_600, help="how many to have under way at once")
    parser.add_argument("--opening", type=int, default=2500, help="how many may await their first token")
    parser.add_argument("--tokens", type=int, default=24)
    parser.add_argument("--servers", type=int, default=56, help="each thread of one holds 256 runs")
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    with running_market(args.servers) as market:
        gateway = next(node for node in market["nodes"] if node["role"] == "gateway")
        streams = Streams(market, args.tokens)
        began_at = time.monotonic()
        asyncio.run(streams.read_all(args.streams, args.opening))
        peak_kib = Path(f"/proc/{gateway['pid']}/status").read_text().split("VmHWM:")[1].split()[0]
        result = {
            "sent": streams.sent,
            "most_open": streams.most_open,
            "ends": dict(streams.ends.most_common(5)),
            "claimed": claims(market),
            "seconds": round(time.monotonic() - began_at, 1),
            "gateway_cpu_s": processor_s(gateway),
            "gateway_peak_mib": int(peak_kib) // 1024,
        }
    print(json.dumps(result))
    return 0 if streams.most_open >= GOAL and streams.ends["whole"] == result["claimed"] == streams.sent else 1


if __name__ == "__main__":
    sys.exit(main())
