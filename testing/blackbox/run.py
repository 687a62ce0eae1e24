#!/usr/bin/env python3
"""Records what clients send and get back while nodes fail under load, and holds the record against Tollgate's promises.

Exits with 1 if a promise was broken, and with 2 if the recorder itself failed. README.md has the rest."""
import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
import absences  # noqa: F401 (it registers scenarios)
import books  # noqa: F401 (it registers scenarios and a check)
import checks
import crowds  # noqa: F401 (it registers scenarios)
import doctor
import judge_faults  # noqa: F401 (it registers scenarios)
import sdks  # noqa: F401 (it registers a scenario)
import set_up  # noqa: F401 (it registers scenarios)
import shared_database  # noqa: F401 (it registers a scenario)
import surface  # noqa: F401 (it registers a scenario and checks)
import token_faults  # noqa: F401 (it registers scenarios)
from clients import Judge
from market import BINARY, CREDITS, Market, Stuck, get, now, until
from scenarios import ALONE, LIMITS, OPEN_BUGS, SCENARIOS, Stage
from wire import field


def reference(purchase, seed, salt, limit):
    """What `tollgate run` makes of the same request, with this `max_tokens`."""
    body = {**purchase["body"], "max_tokens": limit}
    args = ["--prompt", purchase["prompt"], "--seed", seed, "--salt", salt] + ["--raw"] * ("prompt" in body) + ["--ignore-eos"] * ("ignore_eos" in body)
    for name in "max_tokens temperature top_k min_p presence_penalty frequency_penalty repetition_penalty".split():
        args += [f"--{name.replace('_', '-')}={body[name]}"] if name in body else []
    args += [f"--logit-bias={token}={bias}" for token, bias in body.get("logit_bias", {}).items()]
    args += ["--schema", json.dumps(body["response_format"]["json_schema"]["schema"])] if "response_format" in body else []
    args += ["--regex", body["structured_outputs"]["regex"]] if "structured_outputs" in body else []
    got = json.loads(subprocess.run([BINARY, "--json", "run", "--model", body["model"], "--threads", "1", *map(str, args)],
                                    capture_output=True, check=True).stdout)
    return {"n": purchase["n"], "seed": seed, "salt": salt, "limit": limit, **{key: got[key] for key in ("text", "tokens", "prompt_tokens", "root")}}


def record(name, seed, directory):
    """Runs as the first process of namespaces of its own, so that every node ends with it."""
    out, lock, purchases, runs = open(directory / "record.jsonl", "w"), threading.Lock(), {}, set()

    def note(kind, **fields):
        line = json.dumps({"kind": kind, **fields}) + "\n"
        with lock:
            out.write(line)
            if kind == "purchase":
                purchases[fields["n"]] = fields
            # `tollgate run` takes no token ids, and no tools.
            if kind == "claim" and fields["n"] and "tools" not in purchases[fields["n"]]["body"] and not isinstance(purchases[fields["n"]]["body"].get("prompt"), list):
                asked = purchases[fields["n"]]["body"]["max_tokens"]
                runs.update((fields["n"], fields["seed"], fields["salt"], limit) for limit in (asked, min(asked, max(fields["limit"], 1))))

    def play():
        script, setup = {**SCENARIOS, **ALONE, **LIMITS, **OPEN_BUGS}[name]
        stage, judge = Stage(market, seed, note, **setup), Judge(market)
        note("setup", scenario=name, seed=seed, parties=market.parties, credits=CREDITS, cores=len(os.sched_getaffinity(0)),
             graph=judge.ask(field(2))["models"]["models"][0]["graph"], seat_bond=judge.ask(field(10))["staffing"]["models"][0]["seat_bond"],
             **judge.overview())
        try:
            script(stage)
        except Stuck as stuck:
            note("stuck", what=str(stuck), at=now())
        market.watching.set()
        note("parties", parties=market.parties)
        note("faults-over", at=now(), load=os.getloadavg()[0])
        stage.c.finish(stage.settling)
        stage.readers.finish()
        if len(market.live(market.judges)) == 5:
            note("hashes", hashes=(market.cli("operator", "hashes", must=False) or {}).get("hashes"))
        applied = get(market.leader().http, "/v1/status")[1]["applied"]
        for mirror in market.of("mirror"):
            limit = now() + 45
            while ((state := get(mirror.http, "/v1/status")[1]) or {}).get("verified", 0) < applied and now() < limit:
                time.sleep(0.2)
            note("mirror", needed=applied, state=state)

    def guarded():
        try:
            play()
        except Stuck as stuck:
            note("stuck", what=str(stuck), at=now())

    def thread_died(death):
        """Whichever thread it was, the record lacks something from now on."""
        note("recorder-error", at=now(), trace="".join(traceback.format_exception(death.exc_value)))
        print(f"== {directory.name}: a thread of the recorder has died: {death.exc_value!r}", flush=True)

    threading.excepthook = thread_died
    sys.setswitchinterval(0.001)
    market, thread = Market(directory, note), threading.Thread(target=guarded, daemon=True)
    thread.start()
    longest = 840 if name == "long-game" else 600  # Its false challenger's last deadline alone is 565 s off.
    thread.join(longest)
    if thread.is_alive():
        note("stuck", what=f"the run had not ended after {longest} s", at=now())
    market.kill([node for node in market.nodes.values() if node.process])
    for log in sorted((directory / "logs").iterdir()):
        note("log", node=log.stem, panics=[line for line in log.read_text(errors="replace").splitlines() if "panicked" in line][:5])
    with ThreadPoolExecutor(3) as pool:
        for got in pool.map(lambda run: reference(purchases[run[0]], *run[1:]), sorted(runs)):
            note("reference", **got)
    with lock:
        out.close()
        os._exit(0)


def run_one(name, seed, out):
    directory, start = out / f"{name}-{seed}", now()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    done = subprocess.run(["setpriv", "--pdeathsig", "KILL", "unshare", *["--map-root-user"] * (os.geteuid() != 0), "--net", "--pid", "--mount-proc",
                           "--kill-child", sys.executable, __file__, "--inside", "--scenario", name, "--seed", str(seed), "--out", directory])
    for part in "data", "old", "keys":
        shutil.rmtree(directory / part, ignore_errors=True)
    if done.returncode:
        print(f"== {name}, seed {seed}: the recorder failed", flush=True)
        return 2, Counter()
    return judge_record(directory / "record.jsonl", f", {now() - start:.0f} s")


def judge_record(path, more=""):
    events = checks.load(path)
    results, record = checks.run(events), checks.Record(events)
    errors = [e["trace"] for e in record.of["recorder-error"]] + ["   The record has no end."] * (not record.ledger or not record.of["reference"])
    broken = {name: failures for name, (_, failures) in results.items() if failures}
    verdict = " and ".join(["RECORDER FAILED"] * bool(errors) + ["BROKEN"] * bool(broken)) or "held"
    lines = [f"== {Path(path).parent.name}: {verdict}{more}", "   " + record.totals(),
             "   cases: " + ", ".join(f"{name} {cases}" for name, (cases, _) in results.items())]
    for name, failures in broken.items():
        lines += [f"   BROKEN {name} (promise {checks.PROMISES[name]}), {len(failures)} of {results[name][0]} cases:"]
        lines += ["      " + failure[:400] for failure in failures[:4]]
    print("\n".join(lines + errors[:2]), flush=True)
    return 1 if broken else 2 if errors else 0, Counter({name: cases for name, (cases, _) in results.items()})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    # Some scenarios are off unless named; there is no gain to measure. `combined-attack` needs 8
    # cores to itself, 8 GB and seven minutes, and the others go beyond a limit or show an open bug.
    # Name them to test those cases. See README.md here, and journal/runs/eleventh-check.md.
    parser.add_argument("--scenario", action="append", choices=[*SCENARIOS, *ALONE, *LIMITS, *OPEN_BUGS], help="may be repeated; default: all but the combined attack, the limits and the open bugs")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one")
    parser.add_argument("--jobs", type=int, default=max(2, min(8, len(os.sched_getaffinity(0)) // 2)), help="scenarios at a time")
    parser.add_argument("--out", type=Path, help="where to keep records and logs; default: a new temporary directory")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check a saved record.jsonl")
    parser.add_argument("--doctor", type=Path, nargs="+", metavar="RECORD", help="only show that each check fails on a spoiled copy of these")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        return record(args.scenario[0], args.seed, args.out)
    if args.check:
        return judge_record(args.check)[0]
    if args.doctor:
        return doctor.run(args.doctor)
    if not os.access(BINARY, os.X_OK):
        parser.error(f"{BINARY} is not there: build it, or set TOLLGATE")
    out, start = (args.out or Path(tempfile.mkdtemp(prefix="promise-check-"))).resolve(), now()
    names = args.scenario or list(SCENARIOS)
    print(f"seed {args.seed}; records and logs go to {out}", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        results = list(pool.map(lambda name: run_one(name, args.seed, out), names))
    codes, cases = [code for code, _ in results], sum((cases for _, cases in results), Counter())
    print(f"== in all, {now() - start:.0f} s: " + ", ".join(f"{name} {cases[name]}" for name in checks.CHECKS))
    print(f"{codes.count(0)} of {len(names)} scenarios held." + "".join(f" {name}: {['', 'broken', 'no result'][code]}." for name, code in zip(names, codes) if code))
    return 1 if 1 in codes else max(codes)


if __name__ == "__main__":
    sys.exit(main())
