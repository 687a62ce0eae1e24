"""Shows that each check can fail: a record that held is spoiled in one place, and the check must then find it."""
import json
from collections.abc import Callable

import checks

SPOILERS = []


def spoils(name, what):
    return lambda spoil: SPOILERS.append((name, what, spoil))


def end_of(r, role, status, condition=lambda end: True):
    return next(e for e in r.of["census"] if r.role(e["server"]) == role and e["status"] == status and not e["pruned"] and condition(e))


def reread(r, condition=lambda end: True):
    """The census's read of a settled answer that had been read as settled before."""
    return next(e for e in r.of["census"] if not e["pruned"] and condition(e) and any(x["status"] == e["status"] and x["back"] < e["sent"] and "games" in x for x in r.reads[e["id"]]))


def pests_timeouts(r, read):
    return [g for g in read["games"] if r.role(g["party"]) == "pest" and g["by"] == "timeout"]


def delivered(r, condition=lambda attempt, purchase: True):
    return next(a for a in r.of["attempt"] if a["outcome"] == "ok" and r.is_right(r.claims[a["ids"][0]]) and condition(a, r.purchases[a["n"]]))


def is_secret_call(r: checks.Record, end: dict) -> bool:
    is_published = any(publish["id"] == end["id"] for publish in r.of["publish"])
    return "tools" in r.purchases[r.claims[end["id"]]["n"]]["body"] and end["status"] == "final" and not end["games"] and not is_published


def stall(r):
    return next(f for f in r.of["fault"] if f.get("stall") and f["end"] - f["start"] > 4)


def our_act(r, kind, outcome):
    return next((b, i) for b in r.of["batch"] if b["outcomes"] for i, act in enumerate(b["acts"]) if act[0] == kind and b["outcomes"][i] == outcome)


def edit(name, what, find, **changes):
    spoils(name, what)(lambda r, events: find(r).update(changes))


def funds(r, name):
    return r.ledger["accounts"][name]["funds"]


edit("claims-survive", "a read denies a claim", lambda r: r.of["read"][-1], status="missing")
edit("claims-survive", "a claim's root changes", lambda r: r.of["census"][0], root="00")
spoils("claims-survive", "a claim is gone at the end")(lambda r, events: events.remove(r.of["census"][0]))
edit("moves-survive", "games vanish", lambda r: reread(r, lambda e: e["games"]), games=[])
edit("moves-survive", "a pick is undone", lambda r: reread(r, lambda e: e["games"] and e["games"][0]["moves"])["games"][0], moves=0)
edit("moves-survive", "a verdict changes", lambda r: reread(r, lambda e: e["games"] and e["status"] == "final")["games"][0], winner="challenger")
edit("moves-survive", "a timeout gives way to a second game", lambda r: next(iter(pests_timeouts(r, reread(r, lambda e: pests_timeouts(r, e))))), serial=1)
edit("status-forward", "a status goes back", reread, status="pending")
edit("status-forward", "final turns to overturned", lambda r: reread(r, lambda e: e["status"] == "final"), status="overturned")
edit("status-forward", "a refund is taken back", lambda r: reread(r, lambda e: e["refunded"]), refunded=False)
spoils("finality", "final 1 ms early")(lambda r, events: (e := end_of(r, "server", "final")).update(now=e["closes"] - 1))
edit("finality", "final with a game open", lambda r: end_of(r, "server", "final", lambda e: e["games"])["games"][0], winner=None)
edit("finality", "final with an audit open", lambda r: end_of(r, "server", "final"), audit={"status": "owed"})
edit("reports-awaited", "a watcher's seat stops counting", lambda r: r.of["seat"][-1], reported=None)
spoils("reports-awaited", "final with no report")(lambda r, events: [seat.update(reported=0) for seat in r.of["seat"]])
edit("forced-audits", "a timeout forces none", lambda r: end_of(r, "server", "final", lambda e: pests_timeouts(r, e)), audit=None)
edit("forced-audits", "a bystander pays for one", lambda r: end_of(r, "server", "final", lambda e: e["audit"])["audit"], forced_by="00")
edit("streamed-lies", "a late refund is not paid", lambda r: end_of(r, "cheater", "final", lambda e: e["refunded"]), refunded=False)
spoils("fresh-reads", "a read is stale")(lambda r, events: r.of["clock"][-1].update(now=r.of["clock"][-2]["now"] - 1))
edit("one-judge", "two leaders in a term", lambda r: next(s for s in r.of["status"] if s["role"] == "leader"), at="judge-9")
spoils("one-judge", "states differ")(lambda r, events: r.of["hashes"][0]["hashes"].append("00"))
edit("right-stands", "a right answer falls", lambda r: end_of(r, "server", "final"), status="overturned")
edit("right-stands", "an honest server's root is wrong", lambda r: r.reference(end_of(r, "server", "final")["id"]), root="00")
edit("watchers-never-lose", "a watcher loses", lambda r: next(g for e in r.ends.values() for g in e["games"] if r.role(g["party"]) == "watcher"), winner="server")
edit("watchers-never-lose", "a watcher times out and plays again", lambda r: next(g for e in r.ends.values() for g in e["games"] if r.role(g["party"]) == "watcher"), serial=1)
edit("watchers-never-lose", "a watcher loses its seat", lambda r: r.ledger["accounts"]["watcher-0"]["record"], seats_lost=1)
edit("wrong-falls", "a lie becomes final", lambda r: end_of(r, "cheater", "overturned", lambda e: r.is_right(e) is False), status="final")
edit("allowance-kept", "a party with no fault spends allowance", lambda r: r.of["allowance"][-1], left=0)
spoils("clock-waits", "the clock runs while nobody is served")(lambda r, events: [e.update(kind="dropped") for e in r.of["clock"][-400:-1]] + [r.of["clock"][-1].update(tries=14)])
spoils("clock-pace", "the clock jumps a second")(lambda r, events: r.of["clock"][-1].update(now=r.of["clock"][-1]["now"] + 1000))
spoils("deadlines", "a demand is short")(lambda r, events: (b := next(b for b in r.of["bulletin"] if b["deadlines"])).update(deadlines=[b["since"] + 1]))
spoils("deadlines", "timeouts come early")(lambda r, events: [b.update(now=0) for b in r.of["bulletin"] if b["dismissed"]])
spoils("deadlines", "a pick has too little time")(lambda r, events: next(o for d in r.of["deadlines"] for o in d["owed"] if o[1] == 2).__setitem__(2, 1))
spoils("deadlines", "a deadline comes sooner")(lambda r, events: events.insert(0, {**(d := r.of["deadlines"][0]), "owed": [[*o[:2], o[2] + 1, o[3]] for o in d["owed"]]}))
spoils("challenge-window", "a late challenge is taken")(lambda r, events: our_act(r, "challenge", "done")[0].update(sent=r.of["census"][-1]["back"]))
edit("games-end", "an answer is never settled", lambda r: r.of["census"][0], status="pending")
edit("games-end", "too many rounds", lambda r: end_of(r, "cheater", "overturned", lambda e: e["games"])["games"][0], moves=13)
spoils("games-end", "a game strays from its picks")(lambda r, events: next(g for e in r.ends.values() for g in e["games"] if len(g.get("path", [])) > 1)["path"][1].reverse())
edit("answered", "a request gets no reply", delivered, outcome="timeout")
edit("answered", "a batch gets no reply", lambda r: r.of["batch"][0], reply="silence")
spoils("once-only", "an act is done twice")(lambda r, events: events.append(dict(our_act(r, "pick", "done")[0])))
spoils("once-only", "a bad proof is taken")(lambda r, events: (found := our_act(r, "prove", "bad_proof"))[0]["outcomes"].__setitem__(found[1], "done"))
edit("delivery", "the text is wrong", delivered, text="Paris")
edit("delivery", "the tokens are not the claim's", lambda r: delivered(r)["receipt"], tokens=[1])
edit("audits", "an audited purchase has no pass", lambda r: delivered(r, lambda a, p: p["body"].get("audit")), audit=None)
edit("feed", "a claim is skipped", lambda r: [b for a, b in zip(r.of["bulletin"], r.of["bulletin"][1:]) if a["claimed"] and b["claimed"] and not b["gap"]][0], claimed=[])
edit("mirrors", "a false alarm", lambda r: r.of["mirror"][0]["state"], deviation={"kind": "fork"})
edit("mirrors", "a mirror stays behind", lambda r: r.of["mirror"][0]["state"], verified=1)
spoils("no-crash", "a process ends")(lambda r, events: events.append({"kind": "exit", "node": "judge-0", "at": 0, "code": -6, "asked": False}))
edit("no-crash", "a thread panics", lambda r: r.of["log"][0], panics=["panicked"])
spoils("recovers", "no service after a fault")(lambda r, events: (e := r.of["recovery"][0]).update(end=e["start"] + 31))
spoils("recovers", "no service with a quorum")(lambda r, events: stall(r).update(serves=True))
edit("check-cost", "a large check", lambda r: r.of["status"][0], largest_check_bytes=4097)
spoils("damage-stops", "damage aborts a replica")(lambda r, events: events.append({"kind": "stop", "node": "judge-0", "code": -6, "said": "disk"}))
spoils("restore-shows", "a mirror follows a restore")(lambda r, events: events.append({"kind": "restore", "mirror": r.of["mirror"][0]["state"]}))
spoils("memory", "a replica takes too much")(lambda r, events: events.append({"kind": "memory", "node": "judge-0", "peak_mib": 1025, "limit_mib": 1024}))
spoils("levels-off", "a replica keeps growing")(lambda r, events: events.extend([{"kind": "long-attack", "start": -90, "end": 0, "round_ms": 750, "longest_round": 40}] + [
    {"kind": "resident", "node": "judge-9", "at": at, "peak_mib": 500 + 2 * at, "limit_mib": 1024} for at in range(-90, 1)]))
spoils("clock-moves", "log time stands still")(lambda r, events: events.append(
    {"kind": "long-attack", "start": (last := r.of["status"][-1]["back"]), "end": last + 60, "round_ms": 750, "longest_round": 40}))
spoils("bystanders", "a bystander is refused")(lambda r, events: events.append({**delivered(r), "kind": "bystander", "outcome": "error"}))
spoils("money", "a credit is created")(lambda r, events: funds(r, "watcher-0").update(balance=funds(r, "watcher-0")["balance"] + 1))


@spoils("money", "a credit goes from a user to a watcher")
def _(r, events):
    funds(r, "user-0")["balance"] -= 1
    funds(r, "watcher-0")["balance"] += 1


@spoils("money", "a credit stays locked")
def _(r, events):
    funds(r, "server-0")["stake"] -= 1
    funds(r, "server-0")["locked"] += 1


@spoils("money", "a watcher's credits are burned")
def _(r, events):
    if any(end["pruned"] for end in r.ends.values()):
        raise StopIteration
    funds(r, "watcher-0")["balance"] -= 10_000
    r.ledger["burned"] += 10_000


@spoils("money", "a volunteer's winnings are burned")
def _(r: checks.Record, events: list) -> None:
    saved = end_of(r, "server", "final", checks.has_branches)
    volunteer = next(game["party"] for game in saved["defences"] if game["moves"] and game["party"] != saved["server"])
    funds(r, r.named[volunteer])["stake"] -= r.ledger["terms"]["bond"]
    r.ledger["burned"] += r.ledger["terms"]["bond"]


@spoils("money", "a price is held for ever")
def _(r: checks.Record, events: list) -> None:
    end_of(r, "server", "final", lambda end: end["closes"] + 5000 < r.ledger["now"] < end["closes"] + r.of["genesis"][0]["retention"])
    r.of["genesis"][0]["retention"] = 0


@spoils("money", "a lost seat's bond is kept")
def _(r, events):
    name = next(name for name, account in r.ledger["accounts"].items() if (account["record"] or {}).get("seats_lost"))
    funds(r, name)["balance"] += r.setup["seat_bond"] // 2
    r.ledger["burned"] -= r.setup["seat_bond"] // 2


@spoils("challenge-window", "a challenge in time is refused")
def _(r, events):
    batch, i = next((b, i) for b in r.of["batch"] if b["outcomes"] and b["by"] == "pest" for i, act in enumerate(b["acts"]) if act[0] == "challenge")
    batch["outcomes"][i] = "late"


@spoils("pays-once", "a key pays twice")
def _(r, events):
    attempt = delivered(r, lambda a, p: p["key"] and not r.ends[a["ids"][0]]["refunded"])
    other = end_of(r, "server", "final", lambda e: not e["refunded"] and e["id"] != attempt["ids"][0])
    r.claims[other["id"]]["n"] = attempt["n"]


def pay_twice_across(how, is_sampled=False, **first_try):
    """A buyer with no key, who never hung up, retries across this fault of its gateway, and pays for a second answer."""
    def spoil(r, events):
        attempt = delivered(r, lambda a, p: not p["key"] and checks.is_sampled(p["body"]) == is_sampled and len(r.attempts[a["n"]]) == 1 and not r.ends[a["ids"][0]]["refunded"]
                            and not r.faults(a["sent"] - 1, a["back"], a["gateway"]))
        other = end_of(r, "server", "final", lambda e: not e["refunded"] and e["id"] != attempt["ids"][0])
        r.claims[other["id"]]["n"], sent = attempt["n"], attempt["sent"]
        events.insert(0, {**attempt, "sent": sent - 1, "back": sent - 0.9, "outcome": "broken", "status": None, "ids": [], "receipt": None, **first_try})
        events.append({"kind": "fault", "what": how, "on": [attempt["gateway"]], "minority": [],
                       "begun": sent - 0.9, "start": sent - 0.9, "end": sent - 0.1, "lifted": sent - 0.1})
    return spoil


spoils("pays-once", "a retry with no key pays twice across a kill")(pay_twice_across("kill"))
spoils("pays-once", "a retry with no key pays twice across a SIGTERM")(pay_twice_across("term"))
spoils("pays-once", "a retry with no key pays twice across a lost cache")(pay_twice_across("wipe"))
spoils("pays-once", "a buyer who hung up with no byte pays twice across a pause")(pay_twice_across("pause", outcome="hung-up", arrived="nothing"))
spoils("pays-once", "a sampled call pays twice across a SIGTERM")(pay_twice_across("term", is_sampled=True))
spoils("pays-once", "a sampled call that got no byte pays twice across a pause")(pay_twice_across("pause", is_sampled=True, outcome="hung-up", arrived="nothing"))
edit("logprobs-kept", "log-probabilities are left out", lambda r: delivered(r, lambda a, _: a["logprobs"]), logprobs=None)
spoils("samples-unshared", "a sample goes out twice")(lambda r, events: events.append(delivered(r, lambda a, p: not p["key"] and checks.is_sampled(p["body"]))))
edit("books-agree", "a key's spending is wrong", lambda r: r.of["books"][0], spent=1)
edit("books-agree", "a key passes its limit", lambda r: r.of["books"][0], limit=1)
spoils("books-agree", "an answer is not listed")(lambda r, events: r.of["books"][0]["ids"].pop())
edit("books-agree", "no event is posted", lambda r: r.of["events"][0], events=[])


def ended_early(r, condition=lambda claim: True):
    """An honest server's claim that lacks tokens, and whose buyer had some."""
    return next(c for c in r.claims.values() if r.is_ended_early(c) and r.role(c["server"]) == "server" and c["output"] != r.whole_run(c)["tokens"]
                and any(a["text"] for a in r.closed_streams(c)) and condition(c))


for name in "early-ends", "right-stands":
    edit(name, "a stream with a key is ended early", lambda r: r.purchases[ended_early(r)["n"]], key="key")
    edit(name, "a request that is not streamed is ended early", lambda r: r.purchases[ended_early(r)["n"]]["body"], stream=False)
    spoils(name, "a stream that nobody closed is ended early")(lambda r, events: [a.update(outcome="broken") for a in r.closed_streams(ended_early(r))])
    spoils(name, "an answer is ended early for another's hang-up")(lambda r, events: [a.update(ids=["00"]) for a in r.closed_streams(ended_early(r))])
edit("early-ends", "a limit is raised", lambda r: r.claims[delivered(r)["ids"][0]], limit=2000)
edit("early-ends", "a limit is zero", ended_early, limit=0)
spoils("early-ends", "a short run is not the start of the whole one")(lambda r, events: r.whole_run(ended_early(r))["tokens"].insert(0, -1))
spoils("early-ends", "a delivered token is not claimed")(
    lambda r, events: r.closed_streams(c := ended_early(r))[0].update(text=r.reference(c["id"])["text"] + "x"))
spoils("early-ends", "a retry gets the short answer as whole")(lambda r, events: events.append({**r.closed_streams(ended_early(r))[0], "outcome": "ok"}))
for name in "right-stands", "wrong-falls":
    spoils(name, "a short claim has the root of the whole run")(
        lambda r, events: r.reads[(c := ended_early(r))["id"]][-1].update(root=r.whole_run(c)["root"]))


@spoils("early-ends", "a stream is ended early long after it was closed with no token")
def _(r, events):
    claim = ended_early(r)
    for a in r.closed_streams(claim):
        a.update(ids=[], unread_ids=[], text="", sent=a["sent"] - 5, back=a["sent"] - 4)


@spoils("pays-once", "a retry after an early end pays for two more answers")
def _(r, events):
    claim = ended_early(r, lambda c: [a["outcome"] for a in r.attempts[c["n"]]] == ["hung-up", "ok"] and r.attempts[c["n"]][1]["sent"] > r.attempts[c["n"]][0]["back"] + 0.9
                        and len(r.standing()[c["n"]]) == 2 and not r.faults(c["back"] - 3, c["back"] + 5))
    other = next(e for e in reversed(r.of["census"]) if not e["refunded"] and r.claims[e["id"]]["n"] != claim["n"])
    r.claims[other["id"]]["n"] = claim["n"]


def pay_beside_a_reset(is_short: bool, is_last_try: bool) -> Callable[[checks.Record, list[dict]], None]:
    """A buyer resets a stream before it has read the id. It pays for that short claim, and for one more that it never gets."""
    def spoil(r: checks.Record, events: list[dict]) -> None:
        paid = [r.claims[end["id"]] for end in sorted(r.ends.values(), key=lambda end: end["no"]) if not end["refunded"]]
        claim = [c for c in paid if r.is_ended_early(c) and [a["outcome"] for a in r.attempts[c["n"]]] == ["hung-up", "ok"]][-1]
        reset, retry = r.attempts[claim["n"]]
        reset.update(ids=[], text="", arrived="unread")
        other = next(c for c in paid if c["n"] != claim["n"])
        other.update({key: claim[key] for key in ("n", "seed", "salt", "back")}, limit=claim["limit"] if is_short else r.full_limit(claim))
        if is_last_try:
            events.remove(retry)
            r.ends[retry["ids"][-1]]["refunded"] = True
    return spoil


spoils("pays-once", "one hang-up pays for two short claims")(pay_beside_a_reset(is_short=True, is_last_try=False))
spoils("pays-once", "one hang-up pays for a short claim and a whole answer")(pay_beside_a_reset(is_short=False, is_last_try=False))
spoils("pays-once", "a buyer who hangs up and never retries pays twice")(pay_beside_a_reset(is_short=False, is_last_try=True))


@spoils("stalls", "log time runs through a stall")
def _(r, events):
    fault = stall(r)
    for read in r.timed:
        read["now"] += round(1000 * (fault["end"] - fault["start"])) * (read["back"] > fault["end"])


@spoils("moves-survive", "a move is owed again")
def _(r, events):
    batch, i = our_act(r, "pick", "done")
    events.append({"kind": "still-owed", "by": batch["by"], "no": batch["acts"][i][1], "assertion": batch["acts"][i][4], "sent": batch["back"] + 1})


@spoils("reports-awaited", "pending after every report")
def _(r, events):
    events.append({**end_of(r, "server", "final", lambda e: not e["games"] and not e["audit"]), "kind": "read", "status": "pending"})


@spoils("quorum-needed", "a minority answers a read")
def _(r, events):
    fault = next(f for f in r.of["fault"] if f["minority"] and f["end"] - f["start"] > 3)
    events.append({**r.of["read"][0], "at": fault["minority"][0], "sent": fault["start"] + 2, "back": fault["start"] + 2.1})


@spoils("quorum-needed", "a receipt comes with no quorum")
def _(r, events):
    start = stall(r)["start"]
    delivered(r, lambda a, p: len(r.attempts[a["n"]]) == 1).update(sent=start + 1, back=start + 2)


@spoils("catches-up-first", "an old disk answers")
def _(r, events):
    fault = next(f for f in r.of["fault"] if f["what"] in ("wipe", "old") and f["on"][0].startswith("judge"))
    events.append({**r.of["read"][0], "now": 1, "at": fault["on"][0], "sent": fault["lifted"], "back": fault["lifted"] + 0.1})


def last_hashes(r):
    return r.of["read-back"][-1]["hashes"]


def resigned(change):
    return lambda r, events: (receipt := delivered(r)["receipt"]).update(signed=change(receipt["signed"]))


edit("tokens-as-sent", "a claim has another's prompt", lambda r: r.of["claim"][0], prompt_hash="00")
edit("tokens-as-sent", "a receipt has another salt", lambda r: delivered(r)["receipt"], salt="00")
spoils("tokens-survive", "a replica lacks the newest tokens")(lambda r, events: last_hashes(r).__setitem__(-1, None))
spoils("tokens-survive", "a replica lacks the newest answer")(lambda r, events: last_hashes(r).pop())
spoils("tokens-survive", "a replica gives others' tokens")(lambda r, events: last_hashes(r).reverse())
edit("tokens-survive", "a buyer cannot read its answer", lambda r: r.of["contents"][0]["contents"][-1], status=410, tokens=None)
spoils("receipts-signed", "one replica signs twice")(resigned(lambda signed: signed[:-130] + signed[-260:-130]))
spoils("receipts-signed", "a signature is false")(resigned(lambda signed: signed[:-20] + "0" * 20))
edit("receipts-signed", "a receipt is unsigned", lambda r: delivered(r)["receipt"], signed=None)
edit("moves-survive", "a move against a volunteer is undone", lambda r: reread(r, lambda e: checks.has_branches(e) and e["games"][0]["moves"] > 2)["games"][0], moves=1, newest=2)
edit("receipts-signed", "a receipt states another price", lambda r: delivered(r)["receipt"], price=0)
edit("listed", "a list has another price", lambda r: r.of["usage"][0]["rows"][0], price="0")
spoils("listed", "the lists are empty")(lambda r, events: [usage["rows"].clear() for usage in r.of["usage"]])
edit("private", "a stranger is given tokens", lambda r: r.of["pry"][0], got=True)
edit("tool-calls", "a forced call is missing", lambda r: next(a for a in r.of["attempt"] if a.get("calls")), calls=[])
spoils("publishing", "a published answer is withheld")(lambda r, events: r.of["public"][0]["ids"].clear())
spoils("publishing", "another answer is public")(lambda r, events: r.of["public"][0]["ids"].append("00"))
spoils("delivery", "a stop string is delivered")(lambda r, events: (a := delivered(r, lambda a, _: r.stop_length(r.claims[a["ids"][0]]))).update(text=a["text"] + chr(a["receipt"]["tokens"][-1])))
edit("private", "the feed has tokens", lambda r: r.of["bulletin"][0], with_tokens=[0])
spoils("private", "salts are public")(lambda r, events: [search.update(found=["salt"]) for search in r.of["search"]])
spoils("private", "a prompt with tools is public")(lambda r, events: next(s for s in r.of["search"] if is_secret_call(r, r.by_number[s["no"]])).update(found=["prompt"]))


def run(paths):
    """Each spoiler uses the first record that has a place for it, and whose check holds unspoiled."""
    texts = [json.dumps(checks.load(path)) for path in paths]
    results, missed = [checks.run(json.loads(text)) for text in texts], 0
    for name, what, spoil in SPOILERS:
        verdict = "NO PLACE FOR IT in these records"
        for text, before in zip(texts, results):
            if before[name][1]:
                continue
            events = json.loads(text)
            try:
                spoil(checks.Record(events), events)
            except (StopIteration, IndexError):
                continue
            failures = checks.run(events, [name])[name][1]
            verdict = "caught: " + failures[0][:90] if failures else "MISSED"
            break
        missed += not verdict.startswith("caught")
        print(f"{name}: {what}: {verdict}", flush=True)
    unspoiled = set(checks.CHECKS) - {name for name, _, _ in SPOILERS}
    print(f"{len(SPOILERS) - missed} of {len(SPOILERS)} were caught." + (f" Nothing spoils {unspoiled}." if unspoiled else ""))
    return int(bool(missed or unspoiled))
