"""Holds a record against the promises of promises.md. It reads nothing but the record.

A check yields, for each of its cases, None if the promise held, and otherwise a sentence. "Later" always means sent after
the earlier reply had come back. An answer is right if its root is that of `tollgate run` on the same request and seed.
That run has the request's own `max_tokens`, unless its buyer ended it early in the one way that the manual allows."""
import bisect
import itertools
import json
import re
from collections import Counter, defaultdict

from bisection import Bisection
from functools import cached_property

CHECKS, PROMISES = {}, {}
CLAIM = "no", "root", "price", "server", "user", "claimed_at", "closes"
OPEN_AUDITS = "undrawn", "waiting", "owed", "challenged"
RESTART_S = 1  # What a party may need to be back at work, beyond the response window.
CLOCK_SLACK_MS = 500  # Ticks that were under way as a stall began or ended.


def check(promises):
    def register(function):
        name = function.__name__.replace("_", "-")
        CHECKS[name], PROMISES[name] = function, promises
    return register


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def run(events, names=None):
    record, results = Record(events), {}
    for name in names or (CHECKS if record.of["setup"] else ["recovers"]):
        cases = list(CHECKS[name](record))
        results[name] = len(cases), [case for case in cases if case]
    return results


def is_sampled(body: dict) -> bool:
    """Whether the request leaves its text to chance."""
    return "seed" not in body and body.get("temperature", 1) > 0


def unless(holds, sentence):
    return None if holds else sentence()


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[item[key] if isinstance(key, str) else key(item)].append(item)
    return groups


class Best:
    """The greatest of some facts among those that had come back by a given time."""

    def __init__(self, facts, value):
        facts = sorted(facts, key=lambda fact: fact["back"])
        self.times, self.best = [fact["back"] for fact in facts], list(itertools.accumulate(facts, lambda a, b: b if value(b) >= value(a) else a))

    def before(self, time):
        return self.best[at - 1] if (at := bisect.bisect_left(self.times, time)) else None


class Record:
    def __init__(self, events):
        self.of = of = grouped(events, "kind")
        self.setup = of["setup"][0] if of["setup"] else {"parties": {}}
        self.parties, self.settings = self.setup["parties"], self.setup.get("settings")
        for later in of["parties"]:
            self.parties = later["parties"]
        self.named = {party["key"]: name for name, party in self.parties.items()}
        self.purchases = {p["n"]: p for p in of["purchase"]}
        self.attempts = grouped(of["attempt"], "n")
        self.hops = grouped(of["hop"], "tag")
        self.claims = {c["id"]: c for c in of["claim"]}
        self.references = {(r["n"], r["seed"], r["salt"], r["limit"]): r for r in of["reference"]}
        self.reads = grouped(of["read"] + of["census"], "id")
        self.receipts = [{**a["receipt"], "id": a["ids"][-1], "back": a["back"], "attempt": a} for a in of["attempt"] if a["receipt"]]
        self.timed = [e for e in of["read"] + of["census"] + of["clock"] if "now" in e]
        self.zero = min((e["at"] for e in of["start"]), default=0)
        self.ledger = of["ledger"][0] if of["ledger"] else None

    @cached_property
    def ends(self):
        """Each answer as it was at the end, with the games that it had before any pruning."""
        ends = {}
        for end in self.of["census"]:
            whole = [r for r in self.reads[end["id"]] if "collateral" in r and not r["pruned"] and r["status"] != "pending"]
            ends[end["id"]] = {**end, "games": whole[-1]["games"], "defences": whole[-1]["defences"], "pruned": False} if end["pruned"] and whole else end
        return ends

    @cached_property
    def settled_by(self) -> dict[str, int]:
        """The log time at which the feed told that each answer was settled."""
        return {settled["id"]: bulletin["now"] for bulletin in self.of["bulletin"] for settled in bulletin["settled"]}

    @cached_property
    def by_number(self):
        return {end["no"]: end for end in self.ends.values()}

    @cached_property
    def acts(self):
        """Each act of our own challengers that got an outcome."""
        return [{"act": act, "outcome": outcome, "backs": backs, "key": self.parties[b["by"]]["key"], "sent": b["sent"], "back": b["back"]}
                for b in self.of["batch"] if b["outcomes"] for act, outcome, backs in zip(b["acts"], b["outcomes"], b["backs"]) if act[0] not in ("stake", "seat", "declare")]

    def role(self, key):
        return self.parties[self.named[key]]["role"]

    @cached_property
    def latest(self):
        return Best(self.timed, lambda f: f["now"])

    def may_have_crossed(self, attempt, answer):
        """Whether the gateway may have sent this answer's tokens just as the client hung up. Not if the claim came well after that."""
        return answer["claimed_at"] <= (self.latest.before(attempt["back"] + 0.5) or {"now": 0})["now"] + 100

    def may_have_gone_out(self, attempt: dict, answer: dict) -> bool:
        """Whether some of this answer may have left the gateway in this attempt's response.

        A gateway stores that before the first byte. So one that is killed once the answer is there cannot know that none left."""
        if attempt["ids"] and attempt["status"] == 200:
            return answer["id"] in attempt["ids"]
        if attempt["outcome"] == "error":
            return False
        is_streamed = self.purchases[attempt["n"]]["body"].get("stream")
        has_arrived = attempt.get("arrived") in ("part", "all", "unread")
        if is_streamed and has_arrived:
            return True
        # A balancer is the gateway's client, and its log says where it has sent the attempt and what came back.
        hops = self.hops.get(attempt.get("tag"), [])
        has_arrived |= any(hop["bytes"] for hop in hops)
        gateways = {attempt["gateway"], *(hop["gateway"] for hop in hops)}
        was_killed = any(f["what"] in ("kill", "wipe", "old") and gateways & set(f["on"]) for f in self.faults(attempt["back"], attempt["back"] + 0.5))
        return (has_arrived or was_killed) and self.may_have_crossed(attempt, answer)

    def whole_run(self, claim):
        """The reference at the request's own limit."""
        purchase = self.purchases.get(claim["n"])
        return purchase and self.references.get((claim["n"], claim["seed"], claim["salt"], purchase["body"]["max_tokens"]))

    def full_limit(self, claim):
        return self.purchases[claim["n"]]["body"]["max_tokens"]

    def stop_length(self, claim: dict) -> int | None:
        """The length at which its run meets a stop string. Such a run is all digits, and each of those is a token."""
        whole = self.whole_run(claim)
        stops = self.purchases[claim["n"]]["body"].get("stop", []) if whole else []
        return min((whole["text"].index(stop) + len(stop) for stop in stops if stop in whole["text"]), default=None)

    def closed_streams(self, claim):
        """The attempts at which this claim's buyer closed a stream with no key that had delivered its tokens, or may have."""
        purchase, end = self.purchases[claim["n"]], self.ends.get(claim["id"])
        if purchase["key"] or not purchase["body"].get("stream"):
            return []
        return [a for a in self.attempts[claim["n"]] if a["outcome"] == "hung-up" and a["sent"] < claim["back"]
                and ((a["ids"] or a.get("unread_ids")) == [claim["id"]] or not a["ids"] and a["arrived"] != "nothing" and end and self.may_have_crossed(a, end))]

    def is_ended_early(self, claim):
        """Whether its limit is lower than the request's, where the manual allows that."""
        return bool(self.whole_run(claim)) and claim["limit"] < (self.stop_length(claim) or self.full_limit(claim)) and bool(self.closed_streams(claim))

    def reference(self, id):
        claim = self.claims.get(id)
        if claim and (self.is_ended_early(claim) or self.stop_length(claim) == claim["limit"]):
            return self.references.get((claim["n"], claim["seed"], claim["salt"], claim["limit"]))
        return claim and self.whole_run(claim)

    def is_right(self, answer):
        """None if the claim's order is not known."""
        return (reference := self.reference(answer["id"])) and reference["root"] == answer["root"]

    def faults(self, start, end, on=None):
        if on == "balancer":  # The request may have gone to any gateway.
            return [f for f in self.faults(start, end) if any(it.startswith(("gateway", "database")) for it in f["on"] + f.get("others", []))]
        return [f for f in self.of["fault"] if f["begun"] <= end and start <= f["lifted"] and (not on or on in f["on"] + f.get("others", []))]

    def has_overstayed(self, name, time):
        """Whether by this time the party had been lost for good, or kept away for longer than its allowance at a stretch."""
        return any(f["what"] == "lose" or 1000 * (min(f["lifted"], time) - f["begun"]) > self.settings["allowance"]
                   for f in self.faults(0, time) if name in f["on"] and f["what"] in ("lose", "pause", "kill", "wipe"))

    def when(self, event):
        return f"{event.get('at', 'a client')} at {event['back'] - self.zero:.2f} s"

    def tell(self, answer):
        games = [f"{self.named[g['party']]}: {g['winner']} by {g['by']} after {g['moves']}" for g in answer["games"]]
        return (f"answer {answer['no']} ({answer['id'][:8]}) of {self.named[answer['server']]}, claimed at log time {answer['claimed_at']},"
                f" {answer['status']}, games {games}, audit {answer['audit'] and answer['audit']['status']}")

    def span(self, fault):
        return f"{fault['what']} on {', '.join(fault['on'])} from {fault['start'] - self.zero:.1f} to {fault['end'] - self.zero:.1f} s"

    def standing(self):
        """The answers of each purchase that its user has paid for and kept paying for."""
        return grouped((end for id, end in self.ends.items() if id in self.claims and not end["refunded"]), lambda end: self.claims[end["id"]]["n"])

    def totals(self):
        faults = Counter(f["what"] for f in self.of["fault"] if f["what"] != "copy")
        twice = sum(sum(not self.is_ended_early(self.claims[end["id"]]) for end in answers) > self.purchases[n].get("calls", 1) for n, answers in self.standing().items() if n and not self.purchases[n]["key"])
        return (f"{len(self.purchases)} purchases in {len(self.of['attempt'])} requests, {len(self.ends)} answers"
                f" ({sum(self.is_right(end) is False for end in self.ends.values())} wrong), {self.ledger['counts']['games'] if self.ledger else '?'} games,"
                f" {len(self.of['read'])} reads, {sum(faults.values())} faults {dict(faults)}; {sum(map(self.is_ended_early, self.claims.values()))} ended early; {twice} purchases with no key were paid twice;"
                f" load {(self.of['faults-over'] or [{'load': 0}])[0]['load']:.0f}")


@check("1, 7")
def claims_survive(r):
    """A claim that anyone has seen is in every later read and in the census, and never differs."""
    receipts = grouped(r.receipts, "id")
    for id in {*r.reads, *receipts, *r.claims}:
        facts = [f for f in r.reads.get(id, []) if f["status"] != "missing"] + ([r.claims[id]] if id in r.claims else [])
        facts += [{**f, "claimed_at": f["claimed_at_ms"], "closes": f["window_closes_at_ms"]} for f in receipts.get(id, [])]
        known = min((f["back"] for f in facts), default=float("inf"))
        for read in r.reads.get(id, []):
            if read["sent"] > known:
                yield unless(read["status"] != "missing", lambda: f"{r.when(read)} denied claim {id[:8]}, known since {known - r.zero:.2f} s")
        differing = [key for key in CLAIM if len({f[key] for f in facts if key in f}) > 1]
        yield unless(not differing, lambda: f"claim {id[:8]} was shown with different {differing}")
        if r.ledger and facts:
            yield unless(id in r.ends, lambda: f"claim {id[:8]} was acknowledged, and is not among the answers at the end")
    for hole in r.of["hole"]:
        yield f"{r.when(hole)} had no answer number {hole['no']}"


def name_of(game):
    return game["party"], game["side"], game["serial"]


def verdict_of(game):
    return game["winner"], game["by"], game["excused"]


def has_branches(answer):
    return any(game["moves"] for game in answer["defences"])


@check("1, 2")
def moves_survive(r):
    """An acknowledged challenge or pick, and a game, round or verdict that a read has shown, is in every later read."""
    acknowledged = grouped((a for a in r.acts if a["outcome"] in ("done", "repeated") and a["act"][0] != "prove"), lambda a: a["act"][1])
    for owed in r.of["still-owed"]:
        replies = [a for a in acknowledged.get(owed["no"], []) if a["act"][0] == "pick" and (a["key"], a["act"][4]) == (r.parties[owed["by"]]["key"], owed["assertion"])]
        yield unless(all(a["back"] > owed["sent"] for a in replies), lambda: f"{owed['by']} was asked again for an acknowledged move on answer {owed['no']}")
    for id, reads in r.reads.items():
        reads = [read for read in reads if "games" in read]
        facts = [{**game, "back": read["back"]} for read in reads for game in read["games"] + read["defences"]]
        facts += [{"party": a["key"], "side": "challenger", "serial": 0, "moves": a["act"][2] + 2 if a["act"][0] == "pick" else 0,
                   "newest": a["backs"], "winner": None, "by": None, "excused": False, "back": a["back"]} for a in (acknowledged.get(reads[0]["no"], []) if reads else [])]
        for name, facts in grouped(facts, name_of).items():
            furthest, decided = Best(facts, lambda f: f["moves"]), Best(facts, lambda f: any(verdict_of(f)))
            newest = Best(facts, lambda f: f.get("newest") or 0)
            for read in reads:
                if (earlier := furthest.before(read["sent"])) and not read["pruned"]:
                    game, verdict = next((g for g in read["games"] + read["defences"] if name_of(g) == name), None), verdict_of(decided.before(read["sent"]))
                    # A read counts the moves to a game's newest assertion, and volunteers start from the top.
                    least = min(earlier["moves"], 1) if has_branches(read) else earlier["moves"]
                    yield unless(game and game["moves"] >= least and (not any(verdict) or verdict_of(game) == verdict),
                                 lambda: f"{r.when(read)} showed {r.named[name[0]]}'s game on answer {read['no']} as {game}, after {earlier['moves']} moves and the verdict {verdict}")
                    # On any branch, that assertion's number only grows. A gateway does not give it.
                    if game and "newest" in game:
                        reached = newest.before(read["sent"]).get("newest") or 0
                        yield unless(game["newest"] >= reached, lambda: f"{r.when(read)} showed {r.named[name[0]]}'s game on answer {read['no']} as {game}, after it had come to assertion {reached}")


@check("3")
def status_forward(r):
    """At replicas, at gateways and in the feed: pending, then one of final and overturned. A refund is never taken back."""
    settled = grouped(({**s, "back": b["back"]} for b in r.of["bulletin"] for s in b["settled"]), "id")
    for id, reads in r.reads.items():
        reads = [read for read in reads if read["status"] != "missing"]
        facts = reads + settled.get(id, [])
        decided, refunded = Best(facts, lambda f: f["status"] != "pending"), Best(reads, lambda f: f["refunded"])
        yield unless(len({f["status"] for f in facts} - {"pending"}) < 2, lambda: f"answer {id[:8]} was both final and overturned")
        for read in reads:
            if (earlier := decided.before(read["sent"])) and earlier["status"] != "pending":
                yield unless(read["status"] != "pending", lambda: f"{r.when(read)} showed {id[:8]} pending, after it was {earlier['status']}")
            if (earlier := refunded.before(read["sent"])) and earlier["refunded"]:
                yield unless(read["refunded"], lambda: f"{r.when(read)} showed {id[:8]} as not refunded, after {r.when(earlier)} showed it refunded")


@check("4, 5")
def finality(r):
    """Final only once the whole window has passed with nothing open, and soon after that. Overturned only by a lost game, a contradiction, or a step that anyone has proved."""
    for read in r.of["read"] + r.of["census"]:
        if "games" not in read:
            continue
        is_open = any(not g["winner"] for g in read["games"]) or bool(read["audit"]) and read["audit"]["status"] in OPEN_AUDITS
        won = any(g["winner"] == "challenger" for g in read["games"])
        if read["status"] == "final":
            yield unless(read["now"] >= read["closes"] >= read["claimed_at"] + r.settings["window"] and not is_open and not won,
                         lambda: f"{r.when(read)}, log time {read['now']}: final too early, or wrongly: {r.tell(read)}")
        elif read["status"] == "overturned":
            yield unless(not is_open and (won or read["pruned"] or read.get("by") in (None, "contradiction") or read["by"] == "step" and read["games"]),
                         lambda: f"{r.when(read)}: overturned with something open, or with no game won: {r.tell(read)}")
        elif read["now"] >= read["closes"]:
            # It waits for the seats' reports, for an allowance at most. A false auditor sends none.
            may_wait = lambda: any(party["role"] == "auditor" or party["role"] == "watcher" and r.faults(0, read["back"], name) for name, party in r.parties.items())
            waited = read["now"] - read["closes"]
            yield unless(is_open or waited < 1000 or waited < 1000 + r.settings["allowance"] and may_wait() or read["games"] or read["audit"],
                         lambda: f"{r.when(read)}, log time {read['now']}: still pending with nothing open: {r.tell(read)}")


@check("86")
def reports_awaited(r):
    """An honest watcher's seat never stops counting. Once an answer is final, each of those seats shows a report past its claim.

    Once all do, it waits no longer than a second."""
    seats = grouped(r.of["seat"], "of")
    times = {name: [read["sent"] for read in reads] for name, reads in seats.items()}
    shown, clock = {name: Best(reads, lambda seat: seat["back"]) for name, reads in seats.items()}, [read["now"] for read in r.of["clock"]]
    for read in r.of["seat"]:
        yield unless(read["reported"] is not None or r.has_overstayed(read["of"], read["back"]),
                     lambda: f"at {read['back'] - r.zero:.1f} s, finality no longer waited for {read['of']}")
    for read in r.of["read"]:
        if read["status"] == "final" and "claimed_at" in read:
            later = [seats[name][bisect.bisect(times[name], read["back"]):][:1] for name in seats]
            if later and all(later):
                reports = [seat["reported"] for seat, in later if seat["reported"] is not None]
                yield unless(all(report > read["claimed_at"] for report in reports),
                             lambda: f"{r.when(read)}: final, though the seats then showed the reports {reports}: {r.tell(read)}")
        elif read["status"] == "pending" and "games" in read and not read["games"] and not read["audit"] and read["now"] >= read["closes"] + 1000:
            then = r.of["clock"][max(bisect.bisect(clock, read["now"] - 1000) - 1, 0)]["sent"]
            passed = sum(((shown[name].before(then) or {}).get("reported") or 0) > read["claimed_at"] for name in seats)
            yield unless(passed < sum(party["role"] in ("watcher", "auditor") for party in r.parties.values()),
                         lambda: f"{r.when(read)}: still pending, though {passed} seats had reported past it: {r.tell(read)}")


@check("87")
def forced_audits(r):
    """An answer on which a challenger has timed out is final only after an audit. No other audit is forced."""
    for end in r.ends.values() if r.of["seat"] else []:
        late = [game["party"] for game in end["games"] if game["winner"] == "server" and game["by"] == "timeout"]
        if late and end["status"] == "final":
            yield unless(end["audit"], lambda: f"a timeout forced no audit: {r.tell(end)}")
        if end["audit"] and end["audit"]["forced_by"] and not end["pruned"]:
            yield unless(end["audit"]["forced_by"] in late, lambda: f"an audit was forced on a party that had not timed out: {r.tell(end)}")


@check("7, 8")
def fresh_reads(r):
    """No read shows an earlier log time than a reply that came back before it was sent."""
    latest = Best(r.timed + r.of["bulletin"] + [{**f, "now": f["claimed_at_ms"]} for f in r.receipts], lambda f: f["now"])
    for read in r.timed:
        if earlier := latest.before(read["sent"]):
            yield unless(read["now"] >= earlier["now"], lambda: f"{r.when(read)} showed log time {read['now']}, after {r.when(earlier)} showed {earlier['now']}")


@check("8")
def catches_up_first(r):
    """For 10 s after it starts on an old or empty disk, a replica refuses each read, or knows the claim and the latest log time."""
    latest = Best(r.timed, lambda f: f["now"])
    reads = grouped(r.of["read"] + r.of["no-read"], "at")
    for fault in r.of["fault"]:
        for name in fault["on"] if fault["what"] in ("wipe", "old", "replace") else []:
            for read in reads[name] if name.startswith("judge") else []:
                if fault["end"] < read["sent"] < fault["lifted"] + 10:
                    yield unless(read["kind"] == "no-read" or read["status"] != "missing" and read["now"] >= latest.before(read["sent"])["now"],
                                 lambda: f"{r.when(read)} answered from its past, after {r.span(fault)}")


@check("1, 7, 8")
def quorum_needed(r):
    """A replica with no way to a quorum answers no read. With no quorum, no new purchase gets a receipt and no act is done."""
    for fault in r.of["fault"]:
        for read in r.of["read"] + r.of["no-read"] + r.of["clock"] if fault["minority"] else []:
            if read["at"] in fault["minority"] and fault["start"] + 1 < read["sent"] and read["back"] < fault["end"]:
                yield unless(read["kind"] == "no-read", lambda: f"{r.when(read)} answered a read during {r.span(fault)}")
        for attempts in r.attempts.values() if fault.get("stall") else []:
            if fault["start"] < min(a["sent"] for a in attempts) < fault["end"]:
                yield unless(not any(a["receipt"] and a["back"] < fault["end"] for a in attempts),
                             lambda: f"purchase {attempts[0]['n']} got a receipt during {r.span(fault)}")
        for batch in r.of["batch"] if fault.get("stall") else []:
            if fault["start"] < batch["sent"] and batch["back"] < fault["end"]:
                yield unless("done" not in (batch["outcomes"] or []), lambda: f"{r.when(batch)} acknowledged an act during {r.span(fault)}")


@check("8, 9")
def one_judge(r):
    """One leader in each term. Five equal states at the end. A replica that has been replaced is not ready."""
    for term, states in grouped((s for s in r.of["status"] if s["role"] == "leader"), "term").items():
        yield unless(len({s["at"] for s in states}) == 1, lambda: f"term {term} had the leaders {sorted({s['at'] for s in states})}")
    for got in r.of["hashes"]:
        yield unless(got["hashes"] and len(set(got["hashes"])) == 1, lambda: f"`operator hashes` gave {got['hashes']}")
    for zombie in r.of["zombie"]:
        yield unless(not zombie["ready"], lambda: "a replaced replica said that it was ready")


@check("10, 11, 12, 13, 19")
def right_stands(r):
    """An honest server's claim is right, is never overturned and loses no game. No right claim falls to a step."""
    for end in r.ends.values():
        if r.role(end["server"]) == "server":
            yield unless(r.is_right(end) is not False, lambda: f"an honest server's root is not that of `tollgate run`: purchase {r.claims[end['id']]['n']}, {r.tell(end)}")
            yield unless(end["status"] != "overturned" and all(g["winner"] != "challenger" for g in end["games"]), lambda: f"a right answer fell: {r.tell(end)}")
        elif r.is_right(end):
            yield unless(end["by"] != "step", lambda: f"a right claim fell to a step: {r.tell(end)}")
    # Volunteers would hide a server's own timeout.
    for bulletin in r.of["bulletin"]:
        for loss in bulletin["dismissed"]:
            yield unless(r.role(loss["party"]) != "server" or r.has_overstayed(r.named[loss["party"]], bulletin["back"]),
                         lambda: f"{r.named[loss['party']]} lost its own game on answer {loss['no']}")


@check("10, 11, 12")
def watchers_never_lose(r):
    """An honest watcher challenges no right claim, defends no wrong one, loses no game, and keeps its seat."""
    for end in r.ends.values():
        for game in end["games"]:
            if r.role(game["party"]) == "watcher":
                yield unless(game["winner"] != "server" and not game["serial"] and not r.is_right(end), lambda: f"a watcher lost, or challenged a right claim: {r.tell(end)}")
        for game in end["defences"]:
            if r.role(game["party"]) == "watcher":
                yield unless(game["winner"] != "challenger" and r.is_right(end) is not False, lambda: f"a watcher lost as a volunteer, or defended a wrong claim: {r.tell(end)}")
    for name, account in r.ledger["accounts"].items() if r.ledger else []:
        if r.parties[name]["role"] == "watcher":
            yield unless(not any((account["record"] or {}).values()), lambda: f"{name} has the record {account['record']}")


@check("11, 14, 35")
def wrong_falls(r):
    """No wrong claim becomes final, or passes an audit."""
    for end in r.ends.values():
        if r.is_right(end) is False:
            yield unless(end["status"] != "final" and not (end["audit"] and end["audit"]["status"] == "passed"), lambda: f"a wrong answer stood: {r.tell(end)}")


@check("11, 12, 15, 34")
def allowance_kept(r):
    """An honest party spends allowance only because of a fault of its own, and no more than that lasted. Faults of replicas cost it nothing."""
    for name, reads in grouped(r.of["allowance"], "of").items():
        own = [f for f in r.of["fault"] if not f.get("leaves_a_way") and name in f["on"]]
        away = sum(float("inf") if f["what"] == "lose" else 1000 * (f["lifted"] - f["begun"] + RESTART_S) for f in own)
        spent = sum(max(a["left"] - b["left"], 0) for a, b in zip(reads, reads[1:]))
        yield unless(spent <= away, lambda: f"{name} spent {spent} ms of its allowance, and was away for at most {away:.0f} ms")
        for a, b in zip(reads, reads[1:]):
            if not any(f["begun"] <= b["back"] and (f["what"] == "lose" or a["sent"] <= f["lifted"] + r.settings["allowance"] / 1000 + 10) for f in own):
                yield unless(b["left"] >= a["left"], lambda: f"{name} had no fault, and its allowance fell from {a['left']} to {b['left']} ms at {b['back'] - r.zero:.1f} s")


@check("15")
def stalls(r):
    """Log time gains nothing while there is no quorum. The replicas' own figures bracket each stall."""
    facts = r.timed + r.of["bulletin"] + [{**s, "now": s["log_time_ms"]} for s in r.of["status"]]
    latest = Best(facts, lambda f: f["now"])
    for fault in r.of["fault"]:
        before = [f for f in r.timed if f["back"] <= fault["start"]]
        after = [f for f in r.timed if f["sent"] >= fault["end"]]
        if (fault.get("stall") or fault.get("serves_nobody")) and before and after:
            a, b = max(before, key=lambda f: f["sent"]), min(after, key=lambda f: f["back"])
            allowed = 1000 * (fault["start"] - a["sent"] + b["back"] - fault["end"]) + CLOCK_SLACK_MS
            yield unless(b["now"] - a["now"] <= allowed, lambda: f"log time went from {a['now']} to {b['now']} across {r.span(fault)}")
            gained = latest.before(fault["end"])["now"] - a["now"]
            yield unless(gained <= 1000 * (fault["start"] - a["sent"]) + CLOCK_SLACK_MS, lambda: f"log time gained {gained} ms during {r.span(fault)}")


@check("15")
def clock_waits(r):
    """While no replica answers a query at the parties' port, log time gains under 3 s, whatever the cause."""
    figures = Best([{**s, "now": s["log_time_ms"]} for s in r.of["status"]] + r.timed, lambda f: f["now"])
    for a, b in zip(r.of["clock"], r.of["clock"][1:]):
        # A try has 1.5 s each to connect, to shake hands and to be answered. In any more time the recorder was not asking.
        asked = min(b["back"] - a["back"], 4.6 * b.get("tries", float("inf")))
        if asked > 5:
            # The recorder may need one try at each of the other replicas to find one that answers.
            gained = figures.before(a["back"] + max(asked - 7, 1e-6))["now"] - a["now"]
            yield unless(gained < 3000, lambda: f"no replica answered from {a['back'] - r.zero:.1f} to {b['back'] - r.zero:.1f} s, and log time gained over {gained} ms")


@check("15")
def clock_pace(r):
    """Between any two reads, log time gains no more than real time. So a stall is never made up for afterwards."""
    behind = Best(r.timed, lambda f: 1000 * f["sent"] - f["now"])
    for read in r.timed:
        if earlier := behind.before(read["sent"]):
            yield unless(read["now"] - earlier["now"] <= 1000 * (read["back"] - earlier["sent"]) + CLOCK_SLACK_MS,
                         lambda: f"log time went from {earlier['now']} ({r.when(earlier)}) to {read['now']} ({r.when(read)})")


@check("16")
def deadlines(r):
    """Each move has at least the response window. A challenger's deadline for a move never comes sooner, and it is not timed out before that.

    An audit is a move of its own, before the pick of round 0."""
    for bulletin in r.of["bulletin"]:
        for deadline in bulletin["deadlines"]:
            yield unless(deadline >= bulletin["since"] + r.settings["response"], lambda: f"a demand after log time {bulletin['since']} had the deadline {deadline}")
    owed = grouped(({"key": r.parties[d["by"]]["key"], "no": no, "round": round, "deadline": deadline, "assertion": assertion} for d in r.of["deadlines"] for no, round, deadline, assertion in d["owed"]),
                   lambda o: (o["key"], o["no"]))
    # A move of round n cannot be owed before the act that leads to it was first sent.
    latest, first_sent = Best(r.timed, lambda f: f["now"]), {}
    for batch in sorted(r.of["batch"], key=lambda batch: batch["sent"]):
        for kind, no, round, *_ in (act for act in batch["acts"] if act[0] in ("challenge", "pick")):
            for next_round in (round + 1, round + 2) if kind == "pick" else (0,):
                first_sent.setdefault((r.parties[batch["by"]]["key"], no, next_round), batch["sent"])
    for seen in owed.values():
        for o in seen:
            cause = latest.before(first_sent.get((o["key"], o["no"], o["round"]), 0))
            if since := r.by_number.get(o["no"], {}).get("claimed_at") if o["round"] == "audit" else cause and cause["now"]:
                yield unless(o["deadline"] >= since + r.settings["response"],
                             lambda: f"move {o['round']} on answer {o['no']} came after log time {since}, and had the deadline {o['deadline']}")
        for a, b in zip(seen, seen[1:]):
            if (a["round"], a["assertion"]) == (b["round"], b["assertion"]):
                yield unless(b["deadline"] >= a["deadline"], lambda: f"a deadline on answer {a['no']} went from {a['deadline']} to {b['deadline']}")
    for bulletin in r.of["bulletin"]:
        for loss in bulletin["dismissed"]:
            game = next((g for g in r.by_number.get(loss["no"], {"games": []})["games"] if g["party"] == loss["party"]), None)
            seen = owed.get((loss["party"], loss["no"]))
            if game and seen and game["by"] == "timeout" and seen[-1]["round"] == game["moves"] - 1:
                deadline = min(o["deadline"] for o in seen) if has_branches(r.by_number[loss["no"]]) else seen[-1]["deadline"]
                yield unless(bulletin["now"] >= deadline, lambda: f"a game on answer {loss['no']} timed out by {bulletin['now']}, before its deadline {deadline}")


@check("17")
def challenge_window(r):
    """A challenge is taken for the whole window, and after it only from an auditor."""
    latest = Best(r.timed, lambda f: f["now"])
    later = sorted(r.timed, key=lambda f: f["sent"])
    times = [f["sent"] for f in later]
    for a in r.acts:
        if a["act"][0] == "challenge" and r.role(a["key"]) != "auditor" and (end := r.by_number.get(a["act"][1])):
            if a["outcome"] == "done":
                yield unless(not (earlier := latest.before(a["sent"])) or earlier["now"] < end["closes"], lambda: f"a challenge was taken after the window: {r.tell(end)}")
            elif a["outcome"] == "refusal 38":  # `timed_out`: a copy of a challenge whose game has been played and lost.
                yield unless(any(g["party"] == a["key"] and g["by"] == "timeout" for g in end["games"]), lambda: f"a challenger that had not timed out was told so: {r.tell(end)}")
            elif a["outcome"] != "repeated" and a["outcome"] != "game_over" and end["status"] == "final":
                following = later[bisect.bisect(times, a["back"]):][:1]
                yield unless(all(f["now"] >= end["closes"] for f in following) or a["outcome"] == "busy", lambda: f"a challenge inside the window was refused as {a['outcome']}: {r.tell(end)}")


@check("18")
def games_end(r):
    """Every answer is settled at the end. No game has more rounds than its graph allows, and ours took the path that their picks name."""
    picks = grouped((a for a in r.acts if a["act"][0] == "pick" and a["outcome"] in ("done", "repeated")), lambda a: (a["key"], *a["act"][1:3]))
    for end in r.ends.values():
        yield unless(end["status"] != "pending", lambda: f"never settled: {r.tell(end)}")
        positions = end["lengths"]["prompt"] + end["lengths"]["output"] - 1
        bisection = Bisection(r.setup["graph"], r.settings["arity"], positions)
        bound = bisection.most_moves()
        for game in end["games"] + end["defences"]:
            yield unless(game["moves"] <= bound, lambda: f"more than {bound} moves: {r.tell(end)}")
            choices = [bisection.whole()]
            # A path begins with the challenge, which dissects nothing.
            for round, interval in enumerate(game.get("path", [])[1:]):
                yield unless(interval in choices, lambda: f"round {round} is at {interval}, and the picks lead to {choices}: {r.tell(end)}")
                if interval not in choices:
                    break
                choices = bisection.segments(interval)
                ours = [a["act"][3] for a in picks.get((game["party"], end["no"], round), [])]
                choices = [choices[segment] for segment in ours if segment < len(choices)] if ours else choices


@check("20")
def answered(r):
    """Each request and batch gets a reply or a typed refusal, unless a fault cut it short. Retries get each purchase served.

    `logprobs_kept` says when one may fail for want of log-probabilities."""
    for a in r.of["attempt"]:
        if a["outcome"] != "hung-up":
            # A gateway that is asked to stop finishes what it has begun.
            excused = a["outcome"] == "broken" and any(f["what"] != "term" or a["sent"] > f["begun"] - 0.5 or a["back"] > f["begun"] + 29
                                                       for f in r.faults(a["sent"] - 3, a["back"], a["gateway"]))
            yield unless(a["outcome"] == "ok" or a["outcome"] == "error" and a["code"] or excused,
                         lambda: f"purchase {a['n']} at {a['gateway']}, {a['sent'] - r.zero:.1f} to {a['back'] - r.zero:.1f} s: {a['outcome']}, status {a['status']}")
    for batch in r.of["batch"]:
        yield unless(batch["reply"] not in ("silence", "broken") or r.faults(batch["sent"] - 10, batch["back"]) or batch["reply"] == "broken" and r.faults(0, batch["back"], batch["at"]),
                     lambda: f"a batch got no reply from {r.when(batch)}: {batch['reply']}")
    refunded = {r.claims[id]["n"] for id, end in r.ends.items() if end["refunded_by"] and id in r.claims}
    for end in r.of["purchase-end"]:
        purchase, last = r.purchases[end["n"]], ([a for a in r.attempts[end["n"]] if a["outcome"] != "ok"] or r.attempts[end["n"]])[-1]
        only = purchase["body"].get("provider", {}).get("only")
        roles = {r.parties[name]["role"] for name in only or r.parties}
        is_cheated = "server" not in roles or "cheater" in roles and last["code"] in ("overturned", "audit_failed")
        is_cheated |= last["code"] == "audit_failed" and end["n"] in refunded
        is_at_limit = purchase.get("key_name") == "capped" and last["code"] in ("insufficient_quota", "rate_limit_exceeded", "audit_failed")
        yield unless(end["end"] not in ("gave-up", "refused") or is_cheated or is_at_limit or last["code"] == "logprobs_lost", lambda: f"purchase {end['n']} from {only} ended as {end['end']}: {last['status']} {last['code']} {last['message']}")


@check("21")
def once_only(r):
    """An act is done once however often it is sent, a refused one leaves no trace, and a bad proof is refused."""
    unknown = {(r.parties[b["by"]]["key"], *act) for b in r.of["batch"] if not b["outcomes"] for act in b["acts"]}
    for (key, *act), sends in grouped(r.acts, lambda a: (a["key"], *a["act"])).items():
        outcomes = [a["outcome"] for a in sends]
        yield unless(outcomes.count("done") <= (act[0] != "prove"), lambda: f"{r.named[key]}'s {act} had the outcomes {outcomes}")
        if not {"done", "repeated"} & {*outcomes} and (key, *act) not in unknown and act[0] != "prove" and act[1] in r.by_number:
            game = next((g for g in r.by_number[act[1]]["games"] if g["party"] == key), None)
            yield unless(not game or act[0] == "pick" and (game["moves"] <= act[2] + 1 or has_branches(r.by_number[act[1]])), lambda: f"{r.named[key]}'s {act} was refused as {outcomes}, and took effect")


def fits(value, schema):
    kind = schema.get("type")
    if kind == "array":
        return isinstance(value, list) and schema["minItems"] <= len(value) <= schema["maxItems"] and all(fits(v, schema["items"]) for v in value)
    if kind == "object":
        return isinstance(value, dict) and set(value) == set(schema["required"]) and all(fits(v, schema["properties"][k]) for k, v in value.items())
    return value in schema["enum"] if "enum" in schema else isinstance(value, bool) if kind == "boolean" else isinstance(value, str) and len(value) <= schema["maxLength"]


@check("19, 22, 23")
def delivery(r):
    """A response holds the tokens of a claim for that very request. If the claim is right, its text is that of `tollgate run`, and fits any constraint."""
    for a in r.of["attempt"]:
        if a["outcome"] != "ok":
            continue
        purchase, body = r.purchases[a["n"]], r.purchases[a["n"]]["body"]
        claim = len(a["ids"]) == 1 and a["receipt"] and r.claims.get(a["ids"][0])
        if not claim:
            yield unless(not r.ledger and a["receipt"], lambda: f"purchase {a['n']} ended well with the ids {a['ids']}, and no receipt or no claim")
            continue
        only, end = body.get("provider", {}).get("only"), r.ends.get(claim["id"])
        yield unless(claim["n"] == a["n"] and claim["output"] == a["receipt"]["tokens"] and claim["seed"] == body.get("seed", claim["seed"]) and a["finish"]
                     and (not only or r.named[claim["server"]] in only) and (not end or r.named[end["user"]] == purchase["user"]),
                     lambda: f"purchase {a['n']} was delivered {a['receipt']['tokens']}, and its claim is {claim}")
        if r.is_right(claim):
            reference = r.reference(claim["id"])
            text = purchase["prompt"] * bool(body.get("echo")) + reference["text"]
            text = text[:-len(body["stop"][0])] if r.stop_length(claim) else text
            usage = a["usage"] and (a["usage"]["prompt_tokens"] - a["usage"].get("steering_tokens", 0), a["usage"]["completion_tokens"])
            yield unless(a["text"] == text and claim["output"] == reference["tokens"] and usage in (None, (reference["prompt_tokens"], len(reference["tokens"]))),
                         lambda: f"purchase {a['n']} ({purchase['steering']}, {purchase['habit']}) got {a['text'][-80:]!r} and {usage}, and `tollgate run` gives {text[-80:]!r}")
            if a["logprobs"]:
                count = len(reference["tokens"]) + reference["prompt_tokens"] * bool(body.get("echo"))
                yield unless(a["logprobs"] == {"count": count, "unchecked": True}, lambda: f"purchase {a['n']} has {count} tokens, and the log-probabilities {a['logprobs']}")
            if a["finish"] == "stop" and purchase["steering"] in ("schema", "regex"):
                try:
                    is_fit = re.fullmatch(body["structured_outputs"]["regex"], reference["text"]) if purchase["steering"] == "regex" else fits(
                        json.loads(reference["text"]), body["response_format"]["json_schema"]["schema"])
                except ValueError:
                    is_fit = False
                yield unless(is_fit, lambda: f"purchase {a['n']} got {reference['text']!r}, which does not fit its {purchase['steering']}")


@check("74")
def early_ends(r):
    """A claim ends at its first stop string or has its request's limit, unless its buyer closed a stream with no key that had delivered tokens.

    A right one is then the start of the whole run, and holds all that was delivered. If tokens are missing, no response passes it off as whole."""
    for claim in r.claims.values():
        if not (whole := r.whole_run(claim)):
            continue
        about = f"purchase {claim['n']} asked for {r.full_limit(claim)} tokens, and claim {claim['id'][:8]} has the limit {claim['limit']}"
        if "stop" in r.purchases[claim["n"]]["body"] and r.role(claim["server"]) == "cheater" and not r.is_right(claim):
            continue  # A lie can meet a stop string anywhere.
        if not r.is_ended_early(claim):
            yield unless(claim["limit"] == (r.stop_length(claim) or r.full_limit(claim)), lambda: f"{about}, though it was not ended early")
            continue
        short = r.reference(claim["id"])
        yield unless(short, lambda: f"{about}, at which there is no run")
        if r.is_right(claim):
            yield unless(claim["output"] == short["tokens"] == whole["tokens"][:claim["limit"]], lambda: f"{about}, and is not the start of the whole run")
            purchase = r.purchases[claim["n"]]
            text = purchase["prompt"] * bool(purchase["body"].get("echo")) + short["text"]
            for a in r.closed_streams(claim):
                yield unless(text.startswith(a["text"]), lambda: f"{about}, which lacks some of the delivered {a['text'][-40:]!r}")
            for a in r.attempts[claim["n"]]:
                if a["outcome"] == "ok" and claim["id"] in a["ids"]:
                    yield unless(claim["output"] == whole["tokens"], lambda: f"{about}, and it was delivered as a whole answer")


@check("89")
def streamed_lies(r):
    """A buyer is refunded if a cheater streamed it other text than it claimed, even if the claim is right and final."""
    for a in r.of["attempt"]:
        purchase, end = r.purchases[a["n"]], a["ids"] and r.ends.get(a["ids"][0])
        if not end or purchase["body"].get("provider") != {"only": [r.named[end["server"]]]} or not r.is_right(end) or r.is_ended_early(r.claims[end["id"]]):
            continue
        text = purchase["prompt"] * bool(purchase["body"].get("echo")) + r.reference(end["id"])["text"]
        has_lost_proof = any(f["what"] in ("wipe", "old") for f in r.faults(a["sent"], end["back"], a["gateway"]))
        if not text.startswith(a["text"]) and not has_lost_proof:
            yield unless(end["refunded"], lambda: f"purchase {a['n']} was streamed {a['text'][:40]!r}, and paid for {text[:40]!r}: {r.tell(end)}")


@check("24")
def audits(r):
    """An audited purchase ends well only with a right answer that has passed. No audit is given up while there is a seat."""
    for receipt in r.receipts:
        a = receipt["attempt"]
        if a["outcome"] == "ok" and r.purchases[a["n"]]["body"].get("audit") and (end := r.ends.get(receipt["id"])):
            yield unless((a["audit"] or {}).get("status") == "passed" == (end["audit"] or {}).get("status") and r.is_right(end),
                         lambda: f"audited purchase {a['n']} was delivered with {a['audit']}: {r.tell(end)}")
    for end in r.ends.values():
        if end["audit"] and end["status"] == "final":
            yield unless(end["audit"]["status"] == "passed", lambda: f"final without its audit: {r.tell(end)}")


@check("25, 26, 66, 76")
def pays_once(r):
    """A call pays for one answer, which is the one that it gets.

    Only a sampled call with no key pays again, once for each response that went out and was lost."""
    standing = r.standing()
    for n, attempts in r.attempts.items():
        purchase, answers = r.purchases[n], sorted(standing.get(n, []), key=lambda end: end["no"])
        delivered = {a["ids"][-1] for a in attempts if a["outcome"] == "ok" and a["ids"] and not a.get("is_lost")}
        # Each failure that was followed by a retry can excuse one answer. Those that read an id choose first.
        failures = [a for a in attempts[:-1] if (a["outcome"] != "ok" or a.get("is_lost")) and not purchase["key"]]
        for a in sorted(failures, key=lambda a: not a["ids"]):
            undelivered = [end for end in answers if end["id"] not in delivered]
            # A stream that was closed after its first tokens is paid for as far as it went, and the same request then buys anew.
            short = [end for end in undelivered if r.is_ended_early(claim := r.claims[end["id"]]) and a in r.closed_streams(claim)]
            lost = [end for end in undelivered if is_sampled(purchase["body"]) and r.may_have_gone_out(a, end)]
            if short or lost:
                answers.remove(min(short + lost, key=lambda end: (end["id"] not in a["ids"], end["no"])))
        story = lambda: f"purchase {n} (key {purchase['key']}, {purchase['habit']}), {[(a['gateway'], a['outcome'], a['code'], [i[:8] for i in a['ids']]) for a in attempts][-4:]}"
        yield unless(len(answers) <= purchase.get("calls", 1), lambda: f"paid for answers {[end['no'] for end in answers]}: {story()}")
        refused = attempts[-1]["outcome"] == "error" and attempts[-1]["status"] not in (429, 503, 504) and attempts[-1]["code"] in ("overturned", "audit_failed", "unaudited", "idempotency_key_reused")
        if len(answers) == 1 and (delivered or refused):
            yield unless(answers[0]["id"] in delivered, lambda: f"paid for {r.tell(answers[0])}, and did not get it: {story()}")
    for id, claim in r.claims.items():
        yield unless(claim["n"] in r.purchases, lambda: f"claim {id[:8]} is of no purchase")


@check("76")
def samples_unshared(r):
    """No sampled answer goes out twice without a key. A gateway cannot tell a retry from another call with the same body."""
    shown = [{**a, "id": id} for a in r.of["attempt"] for id in a["ids"] if a["status"] == 200]
    for id, attempts in grouped(shown, "id").items():
        if any(is_sampled(r.purchases[a["n"]]["body"]) and not r.purchases[a["n"]]["key"] for a in attempts):
            yield unless(len(attempts) == 1, lambda: f"sampled answer {id[:8]} went out in {[(a['n'], a['gateway'], a['outcome']) for a in attempts]}")


@check("20, 22")
def logprobs_kept(r):
    """A response has the log-probabilities that were asked for. A request fails for want of them only if its gateway may never have had them."""
    for n, attempts in r.attempts.items():
        is_asked = "logprobs" in r.purchases[n]["body"]
        for a in attempts:
            if a["outcome"] == "ok" and is_asked:
                yield unless(a["logprobs"], lambda: f"purchase {n} was delivered without its log-probabilities")
            elif a["code"] == "logprobs_lost":
                others = [b for b in attempts if b is not a and b["sent"] < a["back"]]
                has_had_them = any(b["gateway"] == a["gateway"] and b["logprobs"] and b["ids"][-1] in a["message"] and b["back"] < a["sent"] for b in others)
                is_cheated = any(claim["n"] == n and claim["id"] in a["message"] and r.role(claim["server"]) == "cheater" for claim in r.claims.values())
                has_cause = is_cheated or any(b["gateway"] != a["gateway"] for b in others) or r.faults(min(b["sent"] for b in attempts), a["back"])
                yield unless(is_asked and has_cause and not has_had_them, lambda: f"purchase {n} lost its log-probabilities at {a['gateway']}, at {a['back'] - r.zero:.1f} s")


def held_for_refunds(r: Record, server: str) -> tuple[int, int]:
    """The prices and fines of a server's final answers whose tokens were surely kept when the accounts were read, and of those that may have been."""
    retention, least, most = r.of["genesis"][0]["retention"], 0, 0
    read_after = max((end["now"] for end in r.of["census"]), default=0)
    for id, end in r.ends.items():
        if end["server"] == server and end["status"] == "final" and end["refunded_by"] != server:
            held = end["price"] + end["collateral"] * r.ledger["terms"]["burn_percent"] // 100
            final_by = min(r.settled_by.get(id, read_after), *(read["now"] for read in r.reads[id] if read["status"] == "final" and "now" in read))
            least += held * (r.ledger["now"] < end["closes"] + retention)
            most += held * (read_after < final_by + retention + 1000)
    return least, most


def accomplices_losses(r: Record) -> tuple[int, int]:
    """The bonds that accomplices have lost on cheaters' right claims, and what volunteers have earned by saving those."""
    terms, bonds, earned = r.ledger["terms"], 0, 0
    for end in r.ends.values():
        if end["status"] == "final" and r.role(end["server"]) == "cheater":
            audit = end["audit"] or {"price": 0, "ordered": False}
            # Beyond the price's multiple, the collateral leaves two reserves after the burn, and pays for a drawn audit.
            spare = end["collateral"] - terms["collateral_multiple"] * end["price"] - audit["price"] * bool(audit["ordered"] or audit.get("forced_by"))
            bond = terms["bond"] + spare * (100 - terms["burn_percent"]) // 200
            games = sum(r.role(game["party"]) == "accomplice" for game in end["games"])
            bonds += games * bond
            if any(game["moves"] and game["party"] != end["server"] for game in end["defences"]):
                earned += games * (bond - bond * terms["burn_percent"] // 100) + audit["price"]
    return bonds, earned


@check("27, 28")
def money(r):
    """At the end, each account holds what the answers and their verdicts come to, to the credit, and nothing stays locked."""
    if not r.ledger or any(end["status"] == "pending" for end in r.ends.values()):
        return
    funds = {name: account["funds"] for name, account in r.ledger["accounts"].items()}
    gain = {name: f["balance"] + f["escrowed"] + f["stake"] + f["locked"] - r.setup["credits"] for name, f in funds.items()}
    yield unless(sum(gain.values()) + r.ledger["burned"] == 0 and r.ledger["issued"] == len(funds) * r.setup["credits"],
                 lambda: f"the accounts have gained {sum(gain.values())} in all, and {r.ledger['burned']} are burned")
    due, fees, lost_games, burned = Counter(), Counter(), Counter(), 0
    # What the winners of games and audits have gained together, and the most that each server has paid to volunteers.
    rewards, volunteers_pay = 0, Counter()
    for end in r.ends.values():
        user, server, audit = r.named[end["user"]], r.named[end["server"]], end["audit"]
        if end["status"] == "final":
            due[server] += end["price"]
            due[r.named[end["refunded_by"]] if end["refunded_by"] else user] -= end["price"]
            if end["refunded_by"] == end["server"]:
                burned += (fine := end["collateral"] * r.ledger["terms"]["burn_percent"] // 100)
                due[server] -= fine
        else:
            due[server] -= end["collateral"]
            burned += (burn := end["collateral"] * r.ledger["terms"]["burn_percent"] // 100)
            # With no other finder, the user who shows a contradiction has the reward.
            if not (audit and audit["auditor"] and audit["status"] == "failed") and not any(game["winner"] == "challenger" for game in end["games"]) and end["by"] == "contradiction":
                due[user] += end["collateral"] - burn
            else:
                rewards += end["collateral"] - burn - sum(game["fees"] for game in end["games"] if game["winner"] == "challenger")
        if audit and audit["status"] == "passed":
            due[r.named[audit["auditor"]]] += audit["price"]
            payer = r.named[audit["refunded_by"]] if audit.get("refunded_by") else user
            if audit.get("forced_by"):
                # Its price is the part of a lost bond that would have been burned.
                burned -= audit["price"]
            else:
                due[payer if audit["ordered"] and end["status"] == "final" else server] -= audit["price"]
        # A volunteer's pay is a replay's price, which the record lacks. It is below the answer's.
        if end["status"] == "final" and any(game["moves"] and game["party"] != end["server"] for game in end["defences"]):
            volunteers_pay[server] += end["price"]
        for game in end["games"]:
            burned += game["fees"]
            if game["winner"] == "server":
                fees[r.named[game["party"]]] += game["fees"]
                lost_games[server] += 1
    is_whole = not any(end["pruned"] for end in r.ends.values())
    for name, party in r.parties.items():
        for_refunds = r.ledger["accounts"][name].get("held_for_refunds", 0)
        least, most = held_for_refunds(r, party["key"])
        yield unless(least <= for_refunds <= most, lambda: f"{name} has {for_refunds} held for refunds, and not {least} to {most}")
        held = funds[name]["escrowed"] + (funds[name]["locked"] - for_refunds) * (party["role"] != "watcher")
        yield unless(not held, lambda: f"{name} still has {funds[name]}")
        if party["role"] in ("user", "standby") or party["role"] in ("server", "cheater") and is_whole and not lost_games[name]:
            yield unless(gain[name] == due[name], lambda: f"{name} has gained {gain[name]}, and its answers come to {due[name]}")
        elif party["role"] in ("server", "cheater", "watcher"):
            yield unless(gain[name] >= due[name] - volunteers_pay[name], lambda: f"{name} has gained {gain[name]}, less than the {due[name]} that its answers come to")
    # The pest plays only honest servers, and loses every game. What it has lost beyond its fees and refunds is bonds, whose unburned part is theirs.
    honest = [name for name, party in r.parties.items() if party["role"] == "server"]
    # A false auditor's seat bonds are theirs too, and the record cannot tell the two apart.
    has_auditor = any(party["role"] == "auditor" for party in r.parties.values())
    if not is_whole or any(end["status"] == "overturned" and r.role(end["server"]) == "server" for end in r.ends.values()):
        return
    terms, kept = r.ledger["terms"], 100 - r.ledger["terms"]["burn_percent"]
    # A volunteer is paid by its server, and gets the bonds that it wins. So the two are counted together.
    players = [name for name, party in r.parties.items() if party["role"] not in ("user", "server", "cheater", "pest")]
    # Accomplices share the rewards, so their own losses must be taken out of that sum.
    lost_bonds, from_cheaters = accomplices_losses(r)
    losses = lost_bonds + sum(fees[name] for name in players if r.parties[name]["role"] == "accomplice")
    volunteers_gain = sum(gain[name] - due[name] for name in players) - rewards + losses if volunteers_pay else 0
    if not has_auditor:
        yield unless(volunteers_gain >= 0, lambda: f"the watchers are {-volunteers_gain} short of their rewards")
        bonds, games = due["pest"] - gain["pest"] - fees["pest"], sum(lost_games[name] for name in honest)
        damages = sum(gain[name] - due[name] for name in honest) + volunteers_gain - from_cheaters
        yield unless(bonds >= games * terms["bond"] and abs(damages - bonds * kept / 100) <= games / 2,
                     lambda: f"the pest lost {bonds} in bonds over {games} games, and its opponents got {damages}")
    damages = sum(gain[name] - due[name] for name, party in r.parties.items() if party["role"] in ("server", "cheater")) + volunteers_gain
    burned += damages * (100 - kept) // kept
    # A lost seat's bond is burned whole, but for the damages of at most one game that it backed. Such a game pays no fees.
    # Its bond is the base and a reserve, and the collateral beyond the price's multiple leaves two reserves after the burn.
    seats = r.ledger["counts"]["seats_lost"]
    backed = sorted((terms["bond"] + (end["collateral"] - terms["collateral_multiple"] * end["price"]) * kept // 200
                     for end in r.ends.values() for game in end["games"] if seats and game["winner"] == "server" and not game["fees"]), reverse=True)
    most = burned + (seats and seats * r.setup["seat_bond"])
    least, rounding = most - sum(backed[:seats]), sum(lost_games.values())
    yield unless(least - rounding <= r.ledger["burned"] <= most + rounding,
                 lambda: f"{r.ledger['burned']} are burned, and the losses and fees come to {least} at least and {most} at most")


@check("29")
def feed(r):
    """Followed from replica to replica, the feed tells each claim and settlement once and in order, unless it reports a gap."""
    expected, cursor, time, settled, first = None, 0, 0, Counter(), 0
    for b in r.of["bulletin"]:
        expected = None if b["gap"] else expected
        yield unless(b["cursor"] >= cursor and b["now"] >= time, lambda: f"{r.when(b)}: the feed went back from {cursor} and {time} to {b['cursor']} and {b['now']}")
        cursor, time, first = b["cursor"], b["now"], b["now"] if b["gap"] else first
        for no in b["claimed"]:
            yield unless(expected in (None, no), lambda: f"{r.when(b)}: claim {no} came in place of {expected}")
            expected = no + 1
        settled.update(s["no"] for s in b["settled"])
    for end in r.ends.values():
        if end["status"] != "pending" and end["claimed_at"] > first or settled[end["no"]]:
            yield unless(settled[end["no"]] == 1, lambda: f"the feed settled it {settled[end['no']]} times: {r.tell(end)}")


@check("30")
def mirrors(r):
    """No fault of an honest judge raises an alarm, and a mirror catches up after it."""
    for mirror in r.of["mirror"]:
        state = mirror["state"]
        yield unless(state and not state["deviation"] and not state["deviants"] and state["verified"] >= mirror["needed"],
                     lambda: f"the judge is at entry {mirror['needed']}, and the mirror says {state}")


@check("31")
def no_crash(r):
    """No process panics or ends unasked, and SIGTERM ends each cleanly within 35 s."""
    for log in r.of["log"]:
        yield unless(not log["panics"], lambda: f"{log['node']}: {log['panics'][0]}")
    for end in r.of["exit"]:
        yield unless(end["asked"] and end["code"] == 0 and end["took"] < 35,
                     lambda: f"{end['node']} ended with {end['code']} at {end['at'] - r.zero:.1f} s, " + (f"{end['took']:.1f} s after SIGTERM" if end["asked"] else "unasked"))


@check("6, 32")
def recovers(r):
    """Log time goes on while a whole quorum is left, and purchases go on within 30 s of the end of every fault."""
    latest = Best(r.timed, lambda f: f["now"])
    for stuck in r.of["stuck"]:
        yield f"at {stuck['at'] - r.zero:.1f} s: {stuck['what']}"
    for recovery in r.of["recovery"]:
        yield unless(recovery["end"] - recovery["start"] < 30, lambda: f"it took {recovery['end'] - recovery['start']:.0f} s to serve again, from {recovery['start'] - r.zero:.1f} s")
    for fault in r.of["fault"]:
        if fault.get("serves") and latest.before(fault["start"]):
            gained = latest.before(fault["end"])["now"] - latest.before(fault["start"])["now"]
            yield unless(gained > 1000, lambda: f"log time gained only {gained} ms during {r.span(fault)}")


@check("33")
def check_cost(r):
    """By each replica's own word, no check passes 4 KiB, or 1 ms by the work meter."""
    for name, states in grouped(r.of["status"], "at").items():
        size, cost = (max(s[key] or 0 for s in states) for key in ("largest_check_bytes", "metered_check_us"))
        yield unless(size <= 4096 and cost <= 1000, lambda: f"{name} had a check of {size} bytes, and one of {cost} us")


@check("37")
def damage_stops(r):
    """A replica that ends on a damaged disk does so with an error that says so, and not by a signal or a panic."""
    for stop in r.of["stop"]:
        yield unless(0 < stop["code"] != 101 and re.search("disk|director|state", stop["said"]), lambda: f"{stop['node']} ended with {stop['code']}: {stop['said']}")


@check("38")
def restore_shows(r):
    """A mirror that had got past the backup stops when the judge is restored."""
    for restore in r.of["restore"]:
        yield unless(restore["mirror"] and restore["mirror"]["stopped"], lambda: f"after a restore, the mirror says {restore['mirror']}")


@check("41, 42")
def memory(r):
    """In a flood, no node takes more memory than its guide gives it."""
    for got in r.of["memory"] + [max(samples, key=lambda s: s["peak_mib"]) for samples in grouped(r.of["resident"], "node").values()]:
        yield unless(got["peak_mib"] <= got["limit_mib"], lambda: f"{got['node']} took {got['peak_mib']} MiB, and has {got['limit_mib']}")


@check("41, 42")
def levels_off(r):
    """In the last third of a long attack, no node's memory passes its earlier peak by more than a twentieth of its limit.

    A server's cache of runs must keep to its own limit. Where the attack is too short to fill it, its measured growth is excused."""
    caches = grouped(r.of["cache"], "node")
    for name, samples in caches.items():
        most = max(s["mib"] for s in samples)
        yield unless(most <= samples[0]["limit_mib"], lambda: f"the cache of {name} took {most:.0f} MiB")
    for span in r.of["long-attack"]:
        third = (span["start"] + 2 * span["end"]) / 3
        for name, samples in grouped(r.of["resident"], "node").items():
            def excused(time):
                """Only growth that was read within the last third, and that is still there."""
                readings = [s for s in caches.get(name, []) if s["may_grow"] and s["at"] <= time]
                late = [s for s in readings if s["at"] >= third]
                if not late or time - late[-1]["at"] > 10:
                    return 0
                return max(0, late[-1]["mib"] - max(s["mib"] for s in readings if s["at"] <= late[0]["at"]))
            earlier = max(s["peak_mib"] for s in samples if s["at"] <= third or s is samples[0])
            # Each new peak, with the cache as it was when that was reached.
            peaks = {s["peak_mib"]: s["at"] for s in reversed(samples) if s["at"] <= span["end"]}
            later = max((peak - excused(at) for peak, at in peaks.items()), default=earlier)
            yield unless(later - earlier <= samples[0]["limit_mib"] / 20, lambda: f"{name} still grew from {earlier} to {later:.0f} MiB")


@check("41")
def clock_moves(r):
    """In a long attack, log time gains a round in the longest time that a crowd at the door may make one take."""
    latest = Best(r.of["status"], lambda s: s["log_time_ms"])
    for span in r.of["long-attack"]:
        for start in range(int(span["start"]) + 1, int(span["end"] - span["longest_round"])):
            a, b = latest.before(start), latest.before(start + span["longest_round"])
            yield unless(a and b["log_time_ms"] >= a["log_time_ms"] + span["round_ms"],
                         lambda: f"log time gained under {span['round_ms']} ms in {span['longest_round']} s, from {start - r.zero:.0f} s")


@check("41, 50")
def bystanders(r):
    """While somebody else attacks a gateway, a purchase from an honest server is served at the first try, within 10 s."""
    for got in r.of["bystander"]:
        yield unless(got["outcome"] == "ok" and got["back"] - got["sent"] < 10,
                     lambda: f"purchase {got['n']}, {got['sent'] - r.zero:.1f} to {got['back'] - r.zero:.1f} s: {got['status']} {got['message']}")
