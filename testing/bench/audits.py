#!/usr/bin/env python3
"""Measures what audits promise, each on a running cluster. journal/runs/benchmarks.md has the results.

    cargo build --release
    testing/bench/audits.py                  # all four: about ten minutes
    testing/bench/audits.py latency flood    # these two

It prints one JSON object for each, and fails if any misses its goal.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# The default `fee_per_work_ms`: what the operator's terms say that a machine's time is worth.
CREDITS_A_SECOND = 1000


@contextmanager
def cluster(tollgate, *flags):
    with tempfile.TemporaryDirectory() as directory:
        up = subprocess.Popen([tollgate, "up", "--port", "0", "--dir", directory, *flags], stdout=subprocess.DEVNULL)
        try:
            while not (roster := Path(directory, "cluster.json")).exists():
                assert up.poll() is None, "the cluster did not come up"
                time.sleep(0.1)
            yield json.loads(roster.read_text()) | {"dir": directory}
        finally:
            up.terminate()
            up.wait()


def call(roster, path, body=None):
    headers = {"Authorization": f"Bearer {roster['api_key']}"}
    request = urllib.request.Request(f"{roster['gateway']}/{path}", body and json.dumps(body).encode(), headers)
    try:
        return json.load(OPENER.open(request))
    except urllib.error.HTTPError as error:
        return json.load(error)


def buy(roster, prompt, max_tokens, **more):
    body = {"model": roster["model"], "prompt": prompt, "max_tokens": max_tokens, "ignore_eos": True}
    return call(roster, "completions", body | more)


def metric(node, name):
    lines = OPENER.open(f"{node['http']}/metrics").read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"tollgate_{name} "))


def latency(args):
    """Plain and audited purchases in turn, each of a new prompt, and each begun with the watcher idle."""
    seconds = {False: [], True: []}
    with cluster(args.tollgate, "--model", "smollm2", "--audit-share", "0.05") as roster:
        (watcher,) = (node for node in roster["nodes"] if node["role"] == "watcher")
        for audit in [False, True] * (args.pairs + 1):
            while metric(watcher, "watcher_backlog"):
                time.sleep(0.02)
            time.sleep(random.uniform(0.05, 0.1))
            prompt, start = random.choices(range(100, 49000), k=200), time.monotonic()
            reply = buy(roster, prompt, 100, audit=audit)
            seconds[audit].append(time.monotonic() - start)
            assert reply["usage"]["completion_tokens"] == 100 and ("audit" in reply) == audit, reply
    plain, audited = seconds[False][1:], seconds[True][1:]
    ratio = statistics.median(audited) / statistics.median(plain)
    spread = lambda times: [round(pick(times), 3) for pick in (min, statistics.median, max)]
    return {"plain_s": spread(plain), "audited_s": spread(audited), "ratio": round(ratio, 3), "met": ratio <= 1.5}


def cheaters(args):
    """A gateway shuns a server once it is caught. So each request names them all, which keeps half the market
    cheaters to the end. They ask twice the price, so they get twice the stake, and about half of the orders.
    An answer is right if a plain purchase from an honest server has the same root."""
    with cluster(args.tollgate, "--servers", "2", "--cheaters", "2", "--watchers", "2") as roster:
        of = lambda role: [node["name"] for node in roster["nodes"] if node["role"] == role]
        honest, liars = of("server"), of("cheater")
        for names, move in [(honest, ["unstake", str(5 * 10**11)]), (liars, ["stake", "--all"])]:
            for name in names:
                key = ["--dir", roster["dir"], "--key", f"{roster['dir']}/{name}.key"]
                subprocess.run([args.tollgate, *move, *key], check=True, stdout=subprocess.DEVNULL)
        time.sleep(3)  # The gateway reads the offers every two seconds.
        start = call(roster, "credits")["balance"]

        def purchase(number):
            prompt = random.Random(number).choices(range(256), k=24)
            reply = buy(roster, prompt, 12, seed=number, audit=True, provider={"only": honest + liars})
            if "error" in reply:
                return reply["error"]["code"], 0
            truth = buy(roster, prompt, 12, seed=number, provider={"only": honest})["receipt"]
            is_right = all(reply["receipt"][field] == truth[field] for field in ("tokens", "root"))
            return "right" if is_right else "wrong", reply["receipt"]["price"] + reply["audit"]["price"] + truth["price"]

        with ThreadPoolExecutor(8) as pool:
            outcomes, prices = zip(*pool.map(purchase, range(args.purchases)))
        sellers = [node for node in roster["nodes"] if node["role"] == "cheater"]
        overcharge = lambda: start - call(roster, "credits")["balance"] - sum(prices)
        deadline = time.monotonic() + 60
        while overcharge() and time.monotonic() < deadline:
            time.sleep(0.2)
        lies = sum(metric(node, "receipt_seconds_count") for node in sellers)
        counts = {outcome: outcomes.count(outcome) for outcome in {"right", "wrong", *outcomes}}
        return counts | {"lies_sold": lies, "overcharge": overcharge(), "met": counts["wrong"] == 0 and lies > 0}


def load(args, name, *flags):
    with tempfile.TemporaryDirectory() as directory:
        report, history = Path(directory, "report.json"), Path(directory, "history.jsonl")
        command = [args.tollgate, "load", ROOT / "testing/workloads" / name, "--shipped", "--watcher-threads", "1", *flags]
        subprocess.run([*command, "--report", report, "--history", history], stdout=sys.stderr)
        return json.loads(report.read_text()), json.loads((ROOT / "testing/workloads" / name).read_text())


def flood(args):
    """The watcher has one thread, and challenges only as an auditor. Its pace counts its games' time too, which
    understates it. So `times_capacity` uses the pace of a run with no lies."""
    report, workload = load(args, "audited-flood.json")
    with tempfile.NamedTemporaryFile("w", suffix=".json") as calm:
        json.dump(workload | {"storms": [], "surge": {"claims": 2000, "claim_s": [0, 4]}, "rate": [[4, 0]]}, calm)
        calm.flush()
        spent = load(args, calm.name)[0]["shares"]["watcher-0"]
    positions = workload["prompt_tokens"][0] + workload["output_tokens"][0] - 1
    capacity = spent["replayed_positions"] / positions / spent["cpu_s"]
    audits, answers = report["audits"], report["answers"]["acknowledged"]
    flood_s = min(beat["at_s"] for beat in report["timeline"] if beat["acknowledged"] >= 0.99 * answers)
    times = 0.99 * answers / flood_s / capacity
    figures = {
        "answers": answers,
        "replays_a_second": round(capacity, 1),
        "times_capacity": round(times, 1),
        "share_drawn": round(audits["drawn"] / answers, 4),
        "lies": report["answers"]["wrong"],
        "audits": audits,
        "gains": report["gains"],
        "verdict_s": report["verdict_s"],
        "violations": report["violations"],
    }
    has_lost = audits["wrong"] == audits["overturned"] and report["gains"]["cheaters"] < 0
    return figures | {"met": times >= 20 and has_lost and not report["violations"]}


def pay(args):
    """The watcher does only its audits. All the processor time of its process counts as their cost."""
    report, _ = load(args, "audited-market.json", "--checked-share", "0")
    earned, cpu_s = report["gains"]["watchers"], report["shares"]["watcher-0"]["cpu_s"]
    cost = round(cpu_s * CREDITS_A_SECOND)
    figures = {"answers": report["answers"]["acknowledged"], "audits": report["audits"], "earned": earned, "cost": cost}
    return figures | {"violations": report["violations"], "met": earned > cost and not report["violations"]}


if __name__ == "__main__":
    trials = {trial.__name__: trial for trial in (latency, cheaters, flood, pay)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trials", nargs="*", metavar="|".join(trials), default=list(trials))
    parser.add_argument("--tollgate", default=ROOT / "target/release/tollgate")
    parser.add_argument("--pairs", type=int, default=30, help="of purchases, for latency")
    parser.add_argument("--purchases", type=int, default=1000, help="for cheaters")
    args, results = parser.parse_args(), []
    for name in args.trials:
        results.append({"trial": name, **trials[name](args), "load_average": round(os.getloadavg()[0], 1)})
        print(json.dumps(results[-1]), flush=True)
    sys.exit(not all(result["met"] for result in results))
