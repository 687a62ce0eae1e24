"""Turns the runs of run.py into the marked parts of journal/runs/benchmarks.md, and its plots."""

import math
import re
import statistics

# A goal is a trial's figure and its limit. A limit of (times, trial, figure, plus) is relative to
# the median of that other figure. Each is an upper limit, except for a rate or a ratio of rates.
GOALS = [
    ("Storm: verdict p99, s", "storm", "p99_s", 3),
    ("Storm: slowest verdict, s", "storm", "max_s", 15),
    ("Storm: verdict p99 within twice its floor, s", "storm", "p99_s", (2, "floor", "games_s", 0)),
    ("Storm: receipt p99, ms", "storm", "storm_ms", 50),
    ("Storm: claims refused", "storm", "refused", 0),
    ("Storm: slowest check, us", "storm", "check_us", 1000),
    ("The same by the bare clock", "storm", "reading_us", 1000),
    ("Storm: largest check, bytes", "storm", "check_bytes", 4096),
    ("With faults: verdict p99 within 5 s more", "storm-faults", "p99_s", (1, "storm", "p99_s", 5)),
    ("With faults: longest outage, s", "storm-faults", "outage_s", 1.5),
    ("Siege: clearing p99 within 30 s beyond the cut-off of 25", "siege", "clearing_s", 55),
    ("Market: receipt p99, ms", "market", "receipt_ms", 15),
    ("The judge alone: claims a second", "claims", "per_s", 25_000),
    ("The judge alone: picks, in times etcd's batched puts", "etcd", "picks_times", 10),
    ("The same for the moves of whole games", "etcd", "moves_times", 10),
    ("Held back: memory of a replica, MiB", "held-back", "rss_mib", 1024),
    ("Held back: settled after the first move, s", "held-back", "released_s", 10),
    ("Tenfold: verdict p99 within 12 times, s", "tenfold", "p99_s", (12, "storm", "p99_s", 0)),
    ("The same with 1 GiB a side for traces", "tenfold-1gib", "p99_s", (12, "storm", "p99_s", 0)),
    ("Tenfold: memory of a replica, MiB", "tenfold", "rss_mib", 1024),
    ("150,000 games that each go their own way: the same", "overload", "rss_mib", 1024),
    ("Log time in a flood of refused moves, in times real time", "refusals", "log_time_times", 0.9),
    ("14M pending: memory of a replica, MiB", "pending-14m", "rss_mib", 1024),
    ("14M pending: disk an answer beside its tokens, bytes", "pending-14m", "answer_bytes", 400),
    ("14M pending: restart, s", "pending-14m", "restart_s", 5),
    ("14M pending: receipt p99 while a replica refills, ms", "pending-14m", "wipe_ms", 50),
    ("A smollm2 dispute: the server's cost, in replays", "dispute", "server", 3),
    ("A smollm2 dispute: the challenger's", "dispute", "challenger", 3),
    ("smollm2 on 1 thread: prefill, in times llama.cpp's faster format", "llama-1", "prefill_times", 1.5),
    ("The same: decode", "llama-1", "decode_times", 1),
    ("The same: commitment, %", "llama-1", "commit_percent", 1),
    ("smollm2 on 8 threads: prefill, in times llama.cpp's faster format", "llama-8", "prefill_times", 1.5),
    ("The same: decode", "llama-8", "decode_times", 1),
    ("The same: commitment, %", "llama-8", "commit_percent", 1),
    ("7B on 1 thread: prefill, in times llama.cpp's faster format", "llama-7b-1", "prefill_times", 1.5),
    ("The same: decode, in times Q8_0's", "llama-7b-1", "decode_q8_0_times", 1),
    ("7B on 8 threads: prefill, in times llama.cpp's faster format", "llama-7b-8", "prefill_times", 1.5),
    ("The same: decode, in times Q8_0's", "llama-7b-8", "decode_q8_0_times", 1),
    ("A server's tokens for 16 buyers, in times one's", "buyers", "sixteen_times", 3),
    ("The same on 8 threads", "buyers-8", "sixteen_times", 3),
]

COLUMNS = {
    "p99_s": "Verdict p99, s",
    "storm_ms": "Receipt p99 in the storm, ms",
    "rss_mib": "Replica, MiB",
    "log_bytes": "Log, MB",
    "games": "Games",
}


def select(runs, trial, build="this"):
    return [run for run in runs if (run["trial"], run["build"]) == (trial, build)]


def figures(runs, figure):
    return sorted(run[figure] for run in runs if figure in run)


def number(value):
    if value > 1e300:
        return "never"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def listed(values):
    """Every run's figure, or the one that they all have."""
    return " / ".join(map(number, values if len(set(values)) > 1 else values[:1]))


def count(runs):
    if not runs:
        return ""
    is_busy = any(run["busy"] > 2 for run in runs)
    return f"{len(runs)} {runs[0]['form']}{', busy' if is_busy else ''}"


def table(heads, rows):
    line = lambda cells: f"| {' | '.join(cells)} |\n"
    return line(heads) + "|---" * len(heads) + "|\n" + "".join(map(line, rows))


def judge(runs, goal):
    """A goal is met only if every run meets it and none failed."""
    title, trial, figure, limit = goal
    if isinstance(limit, tuple):
        times, other, its_figure, plus = limit
        base = figures(select(runs, other), its_figure)
        limit = times * statistics.median(base) + plus if base else None
    ours = select(runs, trial)
    values = figures(ours, figure)
    if not ours or limit is None:
        result = "no run here"
    elif any("failed" in run for run in ours):
        result = "**a run failed**"
    else:
        is_met = min(values) >= limit if figure.endswith(("per_s", "_times")) else max(values) <= limit
        result = "met" if is_met else "**missed**"
    baseline = listed(figures(select(runs, trial, "baseline"), figure))
    limit = "" if limit is None else number(limit)
    return [title, limit, listed(values), baseline, count(ours), result]


def storms(runs, trials):
    """Each trial and build that has verdicts, with its runs."""
    for trial in trials:
        for build, name in [("this", trial), ("baseline", f"{trial}, baseline")]:
            if figures(own := select(runs, trial, build), "p99_s"):
                yield name, own


def storm_row(name, runs):
    scale = lambda figure: 1e6 if figure == "log_bytes" else 1
    cells = [listed([it / scale(figure) for it in figures(runs, figure)]) for figure in COLUMNS]
    return [name, count(runs), *cells]


def plot(rows):
    """A dot for each run's verdict p99, on a logarithmic scale."""
    times = {name: [it for it in figures(own, "p99_s") if it < 1e300] for name, own in rows}
    every = [time for own in times.values() for time in own] or [1]
    ticks = [step * 10**power for power in range(-2, 4) for step in (1, 2, 5)]
    ticks = [tick for tick in ticks if min(every) / 2.5 < tick < max(every) * 2.5]
    left, width, bottom = 170, 480, 22 * len(times) + 30
    x = lambda time: left + width * math.log(time / ticks[0], ticks[-1] / ticks[0])
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="680" height="{bottom + 24}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="{left}" y="16" font-weight="bold">Verdict p99 of each run</text>',
    ]
    for tick in ticks:
        parts.append(f'<path d="M{x(tick):.0f} 26V{bottom}" stroke="#ddd"/>')
        parts.append(f'<text x="{x(tick):.0f}" y="{bottom + 15}" text-anchor="middle">{tick:g} s</text>')
    for place, (name, own) in enumerate(times.items()):
        y, colour = 40 + 22 * place, "#888" if name.endswith("baseline") else "#1660a8"
        parts.append(f'<text x="{left - 10}" y="{y + 4}" text-anchor="end">{name}</text>')
        dot = f'cy="{y}" r="4" fill="{colour}" opacity="0.7"'
        parts += [f'<circle cx="{x(time):.0f}" {dot}/>' for time in own]
    return "\n".join(parts) + "\n</svg>\n"


def write(runs, trials, page):
    rows, floor = list(storms(runs, trials)), select(runs, "floor")
    failures = [
        f"- `{run['trial']}`, {run['build']} build, seed {run['seed']}: {run['failed']}\n"
        for run in runs
        if "failed" in run
    ]
    parts = {
        "goals": table(
            ["Goal", "Limit", "This build", "Baseline", "Runs", "Result"],
            [judge(runs, goal) for goal in GOALS],
        ),
        "storms": table(["Trial", "Runs", *COLUMNS.values()], [storm_row(*row) for row in rows]),
        "floor": table(
            ["The games, s", "Both sides' replays, s"],
            [[listed(figures(floor, figure)) for figure in ["games_s", "replays_s"]]],
        ),
        "failures": "".join(failures) or "None.\n",
    }
    text = page.read_text()
    for name, part in parts.items():
        marked = rf"(<!-- {name} -->\n).*?(<!-- end -->)"
        text = re.sub(marked, lambda it: f"{it[1]}\n{part}\n{it[2]}", text, flags=re.S)
    page.write_text(text)
    page.with_name("verdicts.svg").write_text(plot(rows))
