#!/usr/bin/env python3
"""Keeps one server busy through OpenAI's SDK for two challenge windows, and compares its sales with its engine.

    cargo build --release && pip install openai
    testing/bench/selling.py

The market is `tollgate up` with its defaults; any flag that this script does not know goes to that command.
The server has --cores to itself. The engine is timed alone on the same cores, with no judge, gateway or cap.
--peer times another server of OpenAI's API in the same way. Start that on the same cores, with 16 slots.
It prints one JSON object, and fails if a call fails or the server sells under 80% of what its engine makes.
TOLLGATE names another binary, and TOLLGATE_ENGINE_BENCH a build of the server's benchmark `batching`.
"""

import argparse
import json
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

import openai

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("TOLLGATE", str(ROOT / "target/release/tollgate"))
BUYERS = 16
PROMPT_TOKENS = 1020
OUTPUT_TOKENS = 129
GOAL = 0.8

Figures = dict[str, Any]


@dataclass
class Call:
    """One request, with the SDK's own retries."""

    started_at: float
    ended_at: float = 0.0
    chunks_at: list[float] = field(default_factory=list)
    error: str | None = None


def complete(client: openai.OpenAI, model: str) -> Call:
    """No two prompts share a start, so no cache of prefixes helps."""
    call = Call(time.monotonic())
    prompt = [random.randrange(100, 256) for _ in range(PROMPT_TOKENS)]
    counts = None
    try:
        for chunk in client.completions.create(
            model=model, prompt=prompt, max_tokens=OUTPUT_TOKENS, temperature=0, stream=True,
            stream_options={"include_usage": True}, extra_body={"ignore_eos": True},
        ):
            call.chunks_at.append(time.monotonic())
            if chunk.usage:
                counts = (chunk.usage.prompt_tokens, chunk.usage.completion_tokens)
        if counts != (PROMPT_TOKENS, OUTPUT_TOKENS):
            call.error = f"the answer has {counts} tokens"
    except openai.OpenAIError as error:
        call.error = str(error)
    call.ended_at = time.monotonic()
    return call


def buy(url: str, api_key: str, model: str, warm_up_s: float, seconds: float) -> Figures:
    """An answer counts by the share of its call that falls within the timed `seconds`."""
    start = time.monotonic() + warm_up_s
    end = start + seconds

    def buyer(_: int) -> list[Call]:
        client = openai.OpenAI(base_url=url, api_key=api_key)
        calls = []
        while time.monotonic() < end:
            calls.append(complete(client, model))
        return calls

    def share(call: Call) -> float:
        return max(0, min(end, call.ended_at) - max(start, call.started_at)) / (call.ended_at - call.started_at)

    with ThreadPoolExecutor(BUYERS) as pool:
        calls = [call for calls in pool.map(buyer, range(BUYERS)) for call in calls]
    answers = [call for call in calls if not call.error]
    gaps = [later - earlier for call in answers for earlier, later in pairwise(call.chunks_at)] or [0]
    return {
        "answers_per_s": round(sum(map(share, answers)) / seconds, 4),
        "calls": len(calls),
        "failed": len(calls) - len(answers),
        "first_error": next((call.error for call in calls if call.error), None),
        "median_gap_s": round(statistics.median(gaps), 3),
        "longest_gap_s": round(max(gaps), 3),
    }


def pin(pid: int, cores: set[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def speeds(server_url: str) -> Figures:
    """A server that nobody has been watching reads its account only after the first request."""
    for _ in range(2):
        with urllib.request.urlopen(f"{server_url}/metrics") as reply:
            metrics = reply.read().decode()
        time.sleep(1)
    pattern = r"^tollgate_(declared_speed|needed_speed|refused_claims)\w* (\S+)"
    return {name: float(value) for name, value in re.findall(pattern, metrics, re.MULTILINE)}


def sell(args: argparse.Namespace, up_flags: list[str]) -> Figures:
    with tempfile.TemporaryDirectory() as directory:
        command = [BINARY, "up", "--json", "--dir", directory, "--port", "0", "--model", args.model, *up_flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                assert up.stdout
                market = json.loads(up.stdout.readline())
                others = os.sched_getaffinity(0) - args.cores or args.cores
                for node in market["nodes"]:
                    pin(node["pid"], args.cores if node["role"] == "server" else others)
                settings = tomllib.loads(Path(directory, "cluster.toml").read_text())["genesis"]["settings"]
                seconds = 2 * settings["challenge_window_ms"] / 1000
                figures = buy(market["gateway"], market["api_key"], market["model"], args.warm_up, seconds)
                server = next(node for node in market["nodes"] if node["role"] == "server")
                return figures | {"seconds": seconds} | speeds(server["http"])
            finally:
                up.send_signal(signal.SIGTERM)


def time_engine(args: argparse.Namespace) -> float:
    program = [os.environ.get("TOLLGATE_ENGINE_BENCH", "")]
    if not program[0]:
        program = ["cargo", "bench", "-q", "-p", "tollgate-server", "--bench", "batching"]
        subprocess.run([*program, "--no-run"], cwd=ROOT, check=True)
        program.append("--")
    sizes = [len(args.cores), PROMPT_TOKENS, OUTPUT_TOKENS, BUYERS, args.seconds]
    command = ["taskset", "-c", ",".join(map(str, args.cores)), *program, args.model, *map(str, sizes)]
    report = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout
    return float(re.findall(r"([\d.]+) answers/s", report)[0])


def core_range(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--model", default="hf:HuggingFaceTB/SmolLM2-1.7B-Instruct")
    parser.add_argument("--cores", type=core_range, default="0-7", help="the server's [default: 0-7]")
    parser.add_argument("--warm-up", type=int, default=40, help="seconds of sales before the timed ones")
    parser.add_argument("--seconds", type=int, default=60, help="how long the engine and the peer are timed")
    parser.add_argument("--peer", metavar="URL")
    parser.add_argument("--only", choices=["sold", "peer"], help="take one of the figures, and judge nothing")
    args, up_flags = parser.parse_known_args()
    figures: Figures = {}
    if args.only != "peer":
        figures["sold"] = sell(args, up_flags)
    if args.peer and args.only != "sold":
        figures["peer"] = buy(args.peer, "none", args.model, args.warm_up, args.seconds)
    if not args.only:
        figures["engine_answers_per_s"] = time_engine(args)
        figures["share_of_engine"] = round(figures["sold"]["answers_per_s"] / figures["engine_answers_per_s"], 3)
    print(json.dumps(figures | {"load_average": os.getloadavg()[1]}))
    return int(not args.only and (figures["sold"]["failed"] > 0 or figures["share_of_engine"] < GOAL))


if __name__ == "__main__":
    sys.exit(main())
