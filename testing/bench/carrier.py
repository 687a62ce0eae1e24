"""Runs short copies of three workloads under each way of carrying payloads."""
import json, os, subprocess, sys, tempfile

lab, seconds = sys.argv[1], int(sys.argv[2])
WAYS = {
    "ride": {"TOLLGATE_RIDER_BYTES": "2000000"},
    "push": {"TOLLGATE_RIDER_BYTES": "0"},
    "whole": {"TOLLGATE_WHOLE_PUSHES": "1"},
    "both": {},
}
LOADS = {
    "real": ("real-market", 2300, {}),
    "refill": ("real-market", 2300, {"challenge_window_s": seconds, "faults": [{"at_s": seconds / 2, "do": "wipe", "on": "followers", "count": 1, "for_s": 1}]}),
    "agents": ("agents", 200, {"users": 100}),
    "short": ("real-market", 2300, {"prompt_tokens": [100, 0.01, 128], "output_tokens": [28, 0.01, 32], "repeat_share": 0}),
}
for case in sys.argv[3:]:
    load, way = case.split("-")
    name, rate, changes = LOADS[load]
    with open(f"testing/workloads/{name}.json") as file:
        workload = json.load(file)
    surge = {"claims": rate * seconds, "claim_s": [0, seconds], "made_up": True}
    workload |= {"rate": [[seconds, 2], [1, 0]], "surge": surge, "storms": [], "faults": [], "watchers": 2, "users": 3000, "servers": 100, "challenge_window_s": 3, "response_window_s": 3} | changes
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/w.json", "w") as file:
            json.dump(workload, file)
        command = ["timeout", "120", lab, "load", f"{folder}/w.json", "--report", f"{folder}/r.json", "--checked-share", "0.01", "--dir", f"{folder}/d"]
        run = subprocess.run(command, env=os.environ | WAYS[way], capture_output=True, text=True)
        if load == "refill":
            subprocess.run(f"grep -hE 'rejoined|refilled' {folder}/d/logs/judge-* | sort | cut -c12-23,50- | tail -3", shell=True)
        if not os.path.exists(f"{folder}/r.json"):
            print(case, run.stderr[-400:])
            continue
        with open(f"{folder}/r.json") as file:
            report = json.load(file)
    judge = report["judge"]
    if os.environ.get("ALL"):
        print(json.dumps(report))
    times = [round(report["surge_receipt_ms"][key], 1) for key in ("p50", "p99")]
    print(case, run.returncode, report["answers"]["acknowledged"], times, "cpu", round(judge["cpu_s"], 1), "rss", round(judge["peak_rss_mib"]), "MB", judge["sent_bytes"] // 10**6, flush=True)
