#!/usr/bin/env python3
"""Renames and moves the code into the field's words. Run it from the root of a clean checkout.

It can be applied to any branch that forked before the renames. Names that users see are kept:
string literals, protobuf names, flags and metrics are left alone, and a serialized field that is
renamed keeps its old name through `#[serde(rename)]`.
"""

import difflib
import os
import re
import subprocess
import textwrap
from collections.abc import Callable, Iterator
from pathlib import Path

CRATES = {
    "advocate": "player-runtime", "story": "evidence", "node": "service", "cluster": "devnet",
    "catalog": "model-import", "steering": "constraints", "check": "history-check",
}
RIGS = ["sim", "load", "check", "adversary"]
FOLDERS = {"promise-check": "testing/blackbox", "fuzz": "testing/fuzz", "bench": "testing/bench"}
FOLDERS["workloads"] = "testing/workloads"

# The judge's modules, and where each goes. A module that goes to a folder's root becomes its mod.rs.
JUDGE = {
    "raft": "consensus/raft", "peer": "consensus/peer", "codec": "consensus/codec",
    "ceiling": "consensus/term_limit", "vetting": "consensus/append_validation",
    "reads": "consensus/reads", "turns": "consensus/read_queue",
    "pings": "leadership/pings", "takeover": "leadership/fast_election",
    "abdication": "leadership/step_down", "handover": "leadership/leader_transfer",
    "ticker": "clock/ticker", "soundings": "clock/path_probe", "attendance": "clock/presence",
    "sightings": "clock/last_seen", "backlog": "clock/follower_lag",
    "intake": "admission", "door": "admission/connections",
    "rejoin": "recovery", "roster": "recovery/fencing", "waking": "recovery/stall_guard",
    "backup": "recovery/backup", "contradiction": "recovery/undone_entries",
    "comparison": "state_sync/hash_check", "witness": "state_sync/snapshot_quorum",
    "feed": "api/feed", "http": "api/http", "publisher": "api/publisher", "pulse": "api/heartbeat",
    "pacing": "api/admin_rate_limit", "serve": "api/peer_service",
    "os": "host/os", "meters": "metrics", "learner": "log_replayer",
}
JUDGE_FOLDERS = {
    "consensus": "Agreeing on the log: the Raft adapter, calls between replicas, and linearizable reads.",
    "leadership": "Whether the leader is fit to lead, and who leads next.",
    "clock": "When log time may advance.",
    "state_sync": "Checking this replica's state, and any snapshot, against a quorum's hashes.",
    "api": "What a replica serves: the feed, the signed log, heartbeats, HTTP and its peers' calls.",
}

# (files, old stem, new stem): modules that keep their place.
MODULES = [
    ("judge/", "lobby", "acceptor"), ("judge/", "seats", "slots"), ("judge/", "screen", "precheck"),
    ("judge/", "sequencer", "proposer"), ("judge/", "roll_file", "presence_file"),
    ("crates/client/", "line", "connection"), ("crates/client/", "plan", "pool"),
    ("crates/client/", "owed", "priority_reads"), ("crates/client/", "errands", "requests"),
    ("crates/client/", "courier", "sender"), ("crates/client/", "detours", "hedging"),
    ("crates/client/", "landmarks", "rollback_check"),
    ("crates/gateway/|targets/openai", "nonces", "idempotency"),
    ("crates/gateway/", "places", "concurrency_limit"),
    ("crates/rules/", "roll", "paged_list"), ("crates/rules/", "few", "inline_vec"),
    ("crates/rules/", "news", "event_buffer"), ("crates/listener/", "room", "memory_budget"),
    ("crates/listener/", "tab", "usage"), ("crates/listener/", "books", "usage_table"),
    ("advocate/", "hands", "running_jobs"), ("crates/sim/", "story", "record"),
]

# (files, old, new): types alone.
TYPES = [
    ("", "Done", "Effect"), ("^(?!crates/(catalog|model|cuda|kernels|steering))", "Settings", "GameParams"),
    ("", "Terms", "Economics"), ("^(?!crates/(server|model|cuda|kernels)|.*/owed)", "Lane", "TrafficClass"),
    ("judge/", "ByLane", "ByClass"), ("crates/sim/", "Luck", "SharedRng"), ("", "Piece", "ClaimPart"), ("", "Contradiction", "Equivocation"),
    ("", "Excerpt", "SignedTokens"),
    ("crates/sim/", "Story", "RunRecord"), ("^(?!crates/sim/)", "Story", "GameHistory"),
    ("", "StoryRound", "HistoryRound"), ("", "Defence", "Defender"), ("", "Prosecution", "Challenger"),
    ("crates/rules/", "Roll", "PagedList"), ("crates/rules/", "Few", "InlineVec"),
    ("crates/rules/", "News", "EventBuffer"), ("crates/rules/", "Slack", "AnswerAllowance"),
    ("crates/player/", "Overheard", "EarlyEvents"), ("crates/player/", "Parked", "Unfunded"),
    ("advocate/", "Hands", "RunningJobs"), ("advocate/", "HandNo", "JobNo"), ("advocate/", "Hand", "RunningJob"),
    ("judge/", "Seats", "Slots"), ("judge/src/door", "Seat", "Slot"), ("judge/", "Porter", "PeerAuth"),
    ("judge/", "Door", "PartyPort"), ("judge/", "Fate", "ApplyResult"), ("judge/", "Sequencer", "Proposer"),
    ("judge/src/intake/sequencer", "Proposer", "ProposerTask"), ("judge/", "Screened", "Prechecked"),
    ("judge/", "Forbearance", "LagBudget"), ("judge/src/(?!os/(reserve|threads|mod))", "Reserve", "OutageBudget"),
    ("judge/", "Hold", "ClockPause"), ("judge/", "Floor", "RecoveryBound"), ("judge/", "Stamp", "CrashVector"),
    ("judge/", "Comparison", "HashCheck"), ("judge/", "Contradictions", "UndoneEntries"),
    ("judge/", "Handover", "LeaderTransfer"), ("judge/", "Meters", "Metrics"),
    ("judge/", "Pacing", "AdminRateLimit"), ("judge/", "Ceiling", "TermLimit"),
    ("judge/src/(turns|reads)", "Turns", "ReadQueue"),
    ("crates/client/src", "Line", "Connection"), ("crates/client/src/dialling", "Connection", "Dialled"),
    ("crates/client/src", "Plan", "Pool"), ("crates/client/src", "Detours", "Hedging"),
    ("crates/gateway/src", "Custody", "FileLock"), ("crates/gateway/src", "Places", "ConcurrencyLimit"),
    ("crates/(listener|judge|wire|node|gateway|mirror|explorer|tollgate|load)/", "Room", "MemoryBudget"),
    ("crates/listener/src/scheduler", "Usage", "CpuTime"), ("", "Tab", "Usage"), ("", "TabNo", "UsageNo"),
    ("", "Books", "UsageTable"), ("", "SharedBooks", "SharedUsageTable"),
]

# (files, old word, new words, in prose): a word in every identifier, file name and comment.
WORDS = [
    ("", "act", "transaction", "transaction"), ("", "acts", "transactions", "transactions"),
    ("", "duty", "pending move", "pending move"), ("", "duties", "pending moves", "pending moves"),
    ("^(?!crates/judge/src)", "course", "bisection", "bisection"),
    ("^(?!crates/judge/src)", "courses", "bisections", "bisections"),
    ("rules/|adversary/", "spot", "subgame", "subgame"), ("rules/|adversary/", "spots", "subgames", "subgames"),
    ("rules/", "court", "state", "state"), ("rules/", "shelf", "dispute cache", "dispute cache"),
    ("", "wager", "deposit", "deposit"), ("", "wagers", "deposits", "deposits"),
    ("rules/", "chore", "deferred work", "deferred step"), ("rules/", "chores", "deferred", "deferred steps"),
    ("rules/", "stir", "wake", "wake"), ("rules/", "unwinding", "payout", "payout"),
    ("rules/", "unwindings", "payouts", "payouts"),
    ("", "docket", "tracker", "game tracker"), ("", "dockets", "trackers", "game trackers"),
    ("", "pulse", "heartbeat", "heartbeat"), ("", "pulses", "heartbeats", "heartbeats"),
    ("", "bulletin", "event batch", "event batch"), ("", "bulletins", "event batches", "event batches"),
    ("", "advocate", "player runtime", "player runtime"), ("", "advocates", "player runtimes", "player runtimes"),
    ("judge/", "intake", "admission", "admission"), ("judge/", "sequencer", "proposer", "proposer"),
    ("judge/", "soundings", "path probe", "path probes"), ("judge/", "attendance", "presence", "presence"),
    ("judge/", "abdication", "step down", "step-down"), ("judge/", "takeover", "fast election", "fast election"),
    ("judge/", "muffler", "outbound block", "outbound block"), ("judge/", "reign", "leader term", "leader term"),
    ("judge/", "waking", "stall guard", "waking"), ("judge/", "vetting", "append validation", "validation"),
    ("judge/", "forbearance", "lag budget", "lag budget"),
    ("", "learner", "log replayer", "log replayer"), ("listener/", "rota", "fair queue", "fair queue"),
    ("gateway/src", "prospect", "payment state", "payment state"),
    ("sim/", "luck", "rng", "generator"), ("", "dice", "rng", "generator"), ("load/", "dam", "hold back", "hold-back"),
    ("load/", "scribe", "recorder", "recorder"), ("load/", "troupe", "party group", "party group"),
    ("judge/", "booth", "test market", "test market"), ("adversary/", "town", "test market", "test market"),
    ("rules/", "bedlam", "random play", "random play"), ("rules/", "ordeal", "worst cases", "worst cases"),
    ("", "courtroom", "harness", "harness"),
]
SPECIAL = {"Docket": "GameTracker", "PATIENCE": "TIMEOUT", "prosecution": "challenger", "defence": "defence"}
CALLS = {"act": "transact", "act_once": "transact_once", "act_all": "transact_all", "ActOnce": "TransactOnce",
         "act_observed": "transact_observed", "screen_and_act": "precheck_and_transact"}
KEPT = {"moot_acts"}  # Metrics are named after fields.

TOKEN = re.compile(
    r"(?P<comment>//[^\n]*)|(?P<string>b?r(?P<hashes>#*)\".*?\"(?P=hashes)|b?\"(?:\\.|[^\"\\])*\")"
    r"|(?P<char>b?'(?:\\.[^']*|[^'\\])')|(?P<name>[A-Za-z_]\w*)", re.S)


def git(*args: str) -> str:
    return subprocess.run(["git", *args], check=True, text=True, capture_output=True).stdout


def applies(files: str, path: str) -> bool:
    return re.search(files, path) is not None


def renamer(path: str) -> Callable[[str], str]:
    types = {old: new for files, old, new in TYPES if applies(files, path)}
    words = {old: new.split() for files, old, new, _ in WORDS if applies(files, path)}

    def rename(name: str) -> str:
        if name in KEPT:
            return name
        if name in types or name in SPECIAL:
            return types.get(name) or SPECIAL[name]
        if name != "act" and name in CALLS:
            return CALLS[name]
        if name[0].isupper() and not name.isupper():
            def camel(part: re.Match[str]) -> str:
                return "".join(word.title() for word in words.get(part[0].lower(), [])) or part[0]
            return re.sub(r"[A-Z][a-z]+", camel, name)
        parts = ["_".join(words.get(part.lower(), [part])) for part in name.split("_")]
        if parts == name.split("_"):
            return name
        renamed = re.sub(r"(^|_)an_(?=transaction|player_runtime|payout|worst)", r"\1a_", "_".join(parts))
        renamed = re.sub(r"(^|_)a_(?=equivocation|event_batch)", r"\1an_", renamed)
        return renamed.upper() if name.isupper() else renamed

    return rename


def reword(comment: str, path: str, rename: Callable[[str], str]) -> str:
    prose = {old: new for files, old, _, new in WORDS if applies(files, path)}

    def word(found: re.Match[str]) -> str:
        text, article, name = found[0], found["article"] or "", found["word"]
        if name is None:
            is_path = "/" in text
            return text if is_path else re.sub(r"[A-Za-z_]\w*", lambda it: rename(it[0]), text)
        before = found.string[: found.start()].lower()
        is_verb = name in ("act", "acts") and not article and re.search(r"\b(may|must|can|cannot|not|who|it) $", before)
        if name.lower() not in prose or is_verb or (name == "course" and before.endswith("of ")):
            return text
        new = prose[name.lower()]
        if article:
            article = article[0] + ("n " if new[0] in "aeiou" else " ")
        return article + (new.capitalize() if name[0].isupper() else new)

    return re.sub(r"`[^`]*`|\]\([^)]*\)|\]: \S+|\S*/\S*\.md|\b(?P<article>[Aa]n? )?(?P<word>[A-Za-z]+)\b", word, comment)


def rewrap(text: str, original: str) -> str:
    """Wraps each paragraph of a comment that a longer word has pushed past the margin."""
    old_lines = set(original.splitlines())

    def paragraph(found: re.Match[str]) -> str:
        lines, lead = found[0].splitlines(), found[1]
        if all(len(line) <= 100 or line in old_lines for line in lines):
            return found[0]
        words = " ".join(line[len(lead):] for line in lines)
        if re.search(r"```|  |;$|[{}]$", words):
            return found[0]
        wrapped = textwrap.wrap(words, 100 - len(lead), break_long_words=False, break_on_hyphens=False)
        return "".join(f"{lead}{line}\n" for line in wrapped)

    return re.sub(r"(?m)^( *//[/!]? )(?![-|*#]|\d+\.)\S.*\n(?:\1(?![-|*#]|\d+\.)\S.*\n)*", paragraph, text)


def type_bodies(text: str) -> Iterator[re.Match[str]]:
    return re.finditer(r"(?ms)^( *)#\[derive\(([^\]]*)\)\][^;{]*?\b(struct|enum) \w+[^;{]*\{\n.*?^\1\}", text)


def keep_serialized_names(text: str, path: str, rename: Callable[[str], str]) -> str:
    for body in reversed(list(type_bodies(text))):
        is_serde = re.search(r"\b(Serialize|Deserialize)\b", body[2])
        if not is_serde and not re.search(r"Args|Parser|Subcommand|ValueEnum|Label", body[2]):
            continue

        def keep(found: re.Match[str], body: re.Match[str] = body) -> str:
            name = found["field"] or found["variant"]
            if rename(name) == name or (found["variant"] and name in [old for _, old, _ in TYPES]):
                return found[0]
            if "Serialize" not in body[2] and "Deserialize" not in body[2]:
                raise SystemExit(f"{path}: the flag or label {name} would change")
            if found["variant"] and "rename_all" in body[0]:
                name = re.sub(r"(?<!^)(?=[A-Z])", "_", name).lower()
            return f'{found[1]}#[serde(rename = "{name}")] {found[0][len(found[1]):]}'

        fields = r"(?m)(^ +|\{ |, )(?:pub(?:\(\w+\))? )?(?:(?P<field>[a-z_]+): |(?<=    )(?P<variant>[A-Z]\w+)\b)"
        text = text[: body.start()] + re.sub(fields, keep, body[0]) + text[body.end() :]
    return text


def rename_rust(text: str, path: str) -> str:
    rename, original = renamer(path), text
    text = keep_serialized_names(text, path, rename)
    type_names = {old for _, old, _ in TYPES}
    variants = {it.start() + at.start(1) for it in re.finditer(r"(?ms)^( *)(?:pub\S* )?enum \w+[^;{]*\{\n.*?^\1\}", text)
                for at in re.finditer(rf"(?m)^{it[1]}    ([A-Z]\w+)", it[0])}
    stems = {old: new for files, old, new in MODULES if applies(files, path)}

    def token(found: re.Match[str]) -> str:
        before, after = text[max(0, found.start() - 40) : found.start()], text[found.end() : found.end() + 2]
        if found["comment"]:
            return reword(found[0], path, rename)
        if found["string"]:  # Only the arguments of a format.
            return re.sub(r"(?<!\{)\{(\w+)(?=[}:])", lambda it: "{" + rename(it[1]), found[0])
        name = found["name"]
        if not name or name.startswith("tollgate_") or re.search(r"\bproto::(\w+::)?$", before):
            return found[0]
        if path.startswith("crates/wire/src/convert") and re.search(r"(=> |Kind::)$", before):
            return name if re.search(r"(Kind::|(\n    [A-Z][\w<>]* => ))$", before) else rename(name)
        is_variant = found.start() in variants or re.search(r"\b[A-Z]\w*::$", before)
        if name in type_names and name != "Story" and is_variant or before.endswith("steering::") and name == "Settings":
            return name
        if name in stems and (after == "::" or before.endswith("mod ")):
            return stems[name]
        is_free_function = before.endswith("fn ") and not text.startswith(("(&", "(self", "(\n"), found.end())
        is_method = before.endswith((".", "fn ")) and after.startswith("(")
        if name == "act" and not is_free_function and (is_method or re.search(r"\b[A-Z]\w*::$", before)):
            return CALLS[name]
        return rename(name)

    renamed = TOKEN.sub(token, text)
    for old, new in stems.items():
        renamed = re.sub(rf"\b(crate|super)::{old}\b", rf"\1::{new}", renamed)
    return rewrap(renamed, original)


def move_judge_modules(text: str, path: str) -> str:
    """Runs before the words change, and so marks the new paths with a character that hides them."""
    def whole(found: re.Match[str]) -> str:
        return "crate::" + "::".join(f"tollgate_§{part}" for part in JUDGE[found[1]].split("/"))

    names = "|".join(JUDGE)
    imported = re.findall(rf"use crate::({names})(?:;|::\{{self\b)", text)
    text = re.sub(rf"\bcrate::({names})\b", whole, text)
    for name in imported:
        text = re.sub(rf"(?<![:\w§]){name}::", f"tollgate_§{JUDGE[name].split('/')[-1]}::", text)
    if path.endswith("judge/src/lib.rs"):
        text = re.sub(rf"(?m)^mod ({names});\n", "", text)
        roots = sorted({new.split("/")[0] for new in JUDGE.values()} - {"host"})
        text = text.replace("mod config;\n", "mod config;\n" + "".join(f"mod {it};\n" for it in roots))
        text = re.sub(rf"(?m)^pub use ({names})::", lambda it: f"pub use {whole(it)[7:]}::", text)
    return text.replace("tollgate_§", "tollgate_ZZ")


def new_path(path: str) -> str:
    parts = path.split("/")
    stem, dot, ending = parts[-1].partition(".")
    first_free = 2
    if path.startswith("crates/judge/src/") and (module := parts[3].removesuffix(".rs")) in JUDGE:
        parts[3] = JUDGE[module] + (".rs" if len(parts) == 4 else "")
        first_free = 4
    if ending == "rs" or "/tests/" in path:
        stems, rename = {old: new for files, old, new in MODULES if applies(files, path)}, renamer(path)
        for at in range(first_free, len(parts)):
            stem, dot, ending = parts[at].partition(".")
            if ending in ("", "rs"):
                parts[at] = (stems.get(stem) or rename(stem)) + dot + ending
    if parts[0] == "crates" and len(parts) > 1:
        parts[:2] = ["testing" if parts[1] in RIGS else "crates", CRATES.get(parts[1], parts[1])]
    parts[0] = FOLDERS.get(parts[0], parts[0])
    return "/".join(parts)


def fix_paths(text: str, path: str) -> str:
    def relative(found: re.Match[str]) -> str:
        is_manifest = path.endswith("Cargo.toml")
        target = os.path.normpath(os.path.join(os.path.dirname(path), found[2]))
        if not os.path.exists(target):
            return found[0]
        moved = os.path.dirname(new_path(target + "/Cargo.toml")) if is_manifest and os.path.isdir(target) else new_path(target)
        return f'{found[1]}"{os.path.relpath(moved, os.path.dirname(new_path(path)) or ".")}"'

    text = re.sub(r'(path = |include_str!\(|include_bytes!\()"([^"]+)"', relative, text)
    text = re.sub(r"(?<![\w/])((?:[ab]/)?)(crates/[\w/.-]*\w)", lambda it: it[1] + new_path(it[2]), text)
    text = re.sub(r"(?<![\w/.-])(promise-check|fuzz|bench|workloads)/(?=\w)", lambda it: FOLDERS[it[1]] + "/", text)
    for old, new in CRATES.items():
        text = re.sub(rf"\btollgate-{old}\b(?!-)", f"tollgate-{new}", text)
        if path.endswith(".rs"):
            text = re.sub(rf'(?<!")\btollgate_{old}\b', "tollgate_" + new.replace("-", "_"), text)
    return text


def declare_judge_modules() -> None:
    source = Path("crates/judge/src")
    for folder, summary in JUDGE_FOLDERS.items():
        (source / folder / "mod.rs").write_text(f"//! {summary}\n\n")
    for new in sorted(JUDGE.values(), reverse=True):
        if "/" in new:
            folder, module = new.split("/")
            root = source / folder / "mod.rs"
            root.write_text(root.read_text().replace("\n\n", f"\n\npub(crate) mod {module};\n", 1))


# (files, old, new): what the rules above get wrong, mostly where code meets generated protobuf names.
FIXES = [
    ("wire/src/fuzzing.rs", "Submission, proto};", "Submission};\n\nmod proto {\npub use crate::proto::{Bulletin as EventBatch, Pulse as Heartbeat, *};\n}"),
    ("judge/src/", "outbound_block", "block"),
    ("buy/answer.rs", "same bisection", "same course"),
    ("", "Rules::transaction`", "Rules::transact`"), ("", "[`transaction`](Self::transaction)", "[`transact`](Self::transact)"),
    ("", "`Self::transaction`", "`Self::transact`"), ("", "Party::transaction`", "Party::transact`"),
    ("tollgate/tests/load.rs", '"../../workloads"', '"../../testing/workloads"'),
    ("load/src/workload/check.rs", '"/../../workloads"', '"/../workloads"'),
    ("^fuzz/run", "../Cargo.lock", "../../Cargo.lock"), ("^bench/gpu.sh", '"$0")/.."', '"$0")/../.."'),
    ("^bench/", "resolve().parent.parent", "resolve().parents[2]"),
    ("^promise-check/", 'HERE.parent / "target', 'HERE.parents[1] / "target'),
    ("^.ci/run", "rejoin::model", "recovery::model"),
    ("judge/build.rs", "crate::codec", "crate::consensus::codec"), ("judge/src/daemon.rs", "Stopped, http}", "Stopped, api::http}"),
    ("wire/src/convert/scalar.rs", "Equivocation", "Contradiction"), ("", "has_chores", "has_deferred"),
    ("wire/src/lib.rs", "EncodedEventBatch as EventBatch", "EncodedEventBatch as Bulletin"),
    ("wire/build.rs", "EncodedBulletin", "EncodedEventBatch"),
    ("wire/src/convert/query.rs", "pending_move::", "duty::"), ("wire/src/convert/query.rs", "pending_move,", "duty,"),
    ("wire/src/service.rs", "HeartbeatsStream", "PulsesStream"), ("wire/src/service.rs", "async fn heartbeats", "async fn pulses"),
    ("wire/src/remote.rs", "client.heartbeats(", "client.pulses("),
    ("sim/", "Query::RunRecord", "Query::GameHistory"), ("sim/", "Reply::RunRecord", "Reply::GameHistory"),
]


def convert(path: str, text: str) -> str:
    if path.startswith("crates/judge/src/") and path.endswith(".rs"):
        text = move_judge_modules(text, path)
    if path.endswith(".rs"):
        text = rename_rust(text, path).replace("tollgate_ZZ", "")
    for files, old, new in FIXES:
        if applies(files, path):
            text = text.replace(old, new)
    return fix_paths(text, path)


def formatted(path: str, text: str) -> list[str]:
    command = ["rustfmt", "--edition", "2024"]
    renamed = convert(path, text)
    return subprocess.run(command, input=renamed, check=True, text=True, capture_output=True).stdout.splitlines(True)


def convert_patch(path: str) -> str:
    """Plants the bug, renames the files with it and without it, and takes the difference again."""
    text = Path(path).read_text()
    files = re.findall(r"(?m)^--- a/(\S+)", text)
    clean = [formatted(file, Path(file).read_text()) for file in files]
    git("apply", path)
    planted = [formatted(file, Path(file).read_text()) for file in files]
    git("apply", "--reverse", path)
    patch = re.split(r"(?m)^(?:diff |--- a/)", text)[0]
    for file, before, after in zip(map(new_path, files), clean, planted):
        patch += "".join(difflib.unified_diff(before, after, f"a/{file}", f"b/{file}", n=1))
    return patch


def main() -> None:
    paths = git("ls-files").splitlines()
    texts = {path: convert_patch(path) for path in paths if re.search(r"/planted/.*\.patch$", path)}
    for path in paths:
        is_text = re.search(r"\.(rs|toml|lock|sh|py|md|cjs)$|^\.ci/|/run$|/compile$", path)
        if is_text and not path.startswith("journal/"):
            texts[path] = convert(path, Path(path).read_text())
    for path in paths:
        if path in texts:
            Path(path).write_text(texts[path])
        if new_path(path) != path:
            os.renames(path, new_path(path))
    declare_judge_modules()
    manifest = Path("Cargo.toml")
    members = 'members = ["crates/*", ' + ", ".join(f'"{new_path("crates/" + it)}"' for it in sorted(RIGS)) + "]"
    manifest.write_text(manifest.read_text().replace('members = ["crates/*"]', members))
    subprocess.run(["cargo", "fmt", "--all"], check=True)
    subprocess.run(["cargo", "fmt"], check=True, cwd="testing/fuzz")


if __name__ == "__main__":
    main()
