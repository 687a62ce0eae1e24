"""Checks of tokens, receipts' signatures and privacy. Like those of checks.py, they read nothing but the record."""

import hashlib
import struct
from collections.abc import Iterator
from typing import Any

import wire
from checks import check

Cases = Iterator[str | None]
# A receipt's fields, then its server, its entry and the length of its path.
RECEIPT = struct.Struct("<32sQ32sI32sQQQ32sQI")
SIGNATURE = struct.Struct("<B64s")


def short_hash(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:20]


def describe(transcript: dict[str, Any]) -> dict[str, str]:
    """Hashes that stand in the record for a whole transcript, and for its prompt without the steering."""
    prompt = transcript["prompt"]
    end = len(prompt)
    for _ in range(transcript["task"]["steering_len"]):
        end -= 1
        while prompt[end - 1] & 128:
            end -= 1
    return {"hash": short_hash(repr({**transcript, "prompt": None}).encode() + prompt),
            "prompt_hash": short_hash(prompt[:end])}


def sent_prompt(r: Any, purchase: dict[str, Any]) -> bytes:
    """Its tokens, as they are on the wire. The seeded models have a token for each byte of a text."""
    body, chat = purchase["body"], r.of["genesis"][0]["chat"]
    tokens = body["prompt"] if isinstance(body.get("prompt"), list) else list(purchase["prompt"].encode())
    at = chat.index(ord("@"))
    return wire.packed(chat[:at] + tokens + chat[at + 1:] if "messages" in body else tokens)


def may_be_dropped(r: Any, claim: dict[str, Any], log_time: int) -> bool:
    return log_time >= claim["closes"] + r.of["genesis"][0]["retention"]


@check("90")
def tokens_as_sent(r: Any) -> Cases:
    """Each claim has the very prompt that was sent, and each receipt the very output and salt of its claim."""
    for claim in r.of["claim"]:
        purchase = r.purchases.get(claim["n"])
        if purchase and "tools" in purchase["body"]:
            continue  # The gateway words a system message about them.
        is_same = purchase and claim["prompt_hash"] == short_hash(sent_prompt(r, purchase))
        yield None if is_same else f"answer {claim['no']} has another prompt than purchase {claim['n']} sent"
    for receipt in r.receipts if r.ledger else []:
        claim = r.claims.get(receipt["id"])
        is_same = claim and (claim["output"], claim["salt"]) == (receipt["tokens"], receipt["salt"])
        yield None if is_same else f"receipt {receipt['id'][:8]} has tokens that the judge lacks"


@check("90, 91, 92, 93")
def tokens_survive(r: Any) -> Cases:
    """Until the retention ends, every replica that serves gives every transcript unchanged, and a buyer its output."""
    claims = {claim["no"]: claim for claim in r.of["claim"]}
    for read in r.of["read-back"]:
        known = [no + 1 for no, claim in claims.items() if claim["back"] < read["sent"]]
        hashes = dict(enumerate(read["hashes"]))
        for no in range(max([len(hashes), *known])):
            claim, got = claims.get(no), hashes.get(no)
            if got or not (claim and may_be_dropped(r, claim, read["log_time"])):
                what = "other tokens" if got else "no tokens" if no < read["answered"] else "no reply"
                is_same = claim and got == claim["hash"]
                yield None if is_same else f"{r.when(read)}, {read['when']}: {what} for answer {no}"
    delivered = {receipt["id"]: receipt["tokens"] for receipt in r.receipts}
    for read in r.of["contents"]:
        for got in read["contents"]:
            claim = r.claims.get(got["id"])
            if not (got["status"] == 410 and claim and may_be_dropped(r, claim, read["log_time"])):
                is_same = got["tokens"] == delivered[got["id"]]
                yield None if is_same else f"a buyer asked for its answer again, and got {got}"
    for status in r.of["status"]:
        if status["payloads_lost"]:
            yield f"{r.when(status)} said that {status['payloads_lost']} answers' tokens are lost"
    for backup in r.of["backup"]:
        yield None if not backup["said"]["lost_payloads"] else f"a backup said {backup['said']}"


def fault_of(receipt: dict[str, Any], genesis: dict[str, Any]) -> str | None:
    data = bytes.fromhex(receipt["signed"] or "")
    if len(data) < RECEIPT.size:
        return "has no signatures"
    id, _, root, length, _, price, claimed_at, closes, server, entry, depth = RECEIPT.unpack_from(data)
    stated = [receipt[key] for key in ("id", "root", "server", "price", "claimed_at_ms", "window_closes_at_ms")]
    if [id.hex(), root.hex(), server.hex(), price, claimed_at, closes] != stated or length != len(receipt["tokens"]):
        return "states other things than were signed"
    node, end = wire.derive("tollgate 1 receipt leaf", data[:RECEIPT.size - 12]), RECEIPT.size + 32 * depth
    if len(data) != end + 3 * SIGNATURE.size:
        return "has not three signatures"
    for at in range(RECEIPT.size, end, 32):
        node = wire.derive("tollgate 1 receipt parent", b"".join(sorted([node, data[at:at + 32]])))
    signers = set()
    for replica, signature in SIGNATURE.iter_unpack(data[end:]):
        key = bytes.fromhex(genesis["replicas"][replica])
        signed = bytes.fromhex(genesis["cluster"]) + key + struct.pack("<Q", entry) + node
        if wire.is_signed(key, wire.derive("tollgate 1 receipts", signed), signature):
            signers.add(replica)
    return None if len(signers) == 3 else f"is signed only by the replicas {sorted(signers)}"


@check("94")
def receipts_signed(r: Any) -> Cases:
    """Every receipt that a buyer got is signed by three different replicas, for what it states."""
    for receipt in r.receipts:
        fault = fault_of(receipt, r.of["genesis"][0])
        yield fault and f"the receipt of purchase {receipt['attempt']['n']}, given to {r.when(receipt)}, {fault}"


@check("95, 96")
def private(r: Any) -> Cases:
    """No stranger is given tokens. The log and the archive give away nothing of an answer that nobody disputed."""
    for pry in r.of["pry"]:
        yield f"{r.when(pry)}: tokens were given for {pry['way']}" if pry["got"] else None
    for bulletin in r.of["bulletin"]:
        if bulletin["with_tokens"]:
            yield f"{r.when(bulletin)}: the feed had the tokens of {bulletin['with_tokens']}"
    # A step proof shows its prompt's root, which is also that of an answer that was bought in its place.
    proved = {r.claims[id]["n"] for id, end in r.ends.items() if end["by"] == "step" and id in r.claims}
    published = {publish["id"] for publish in r.of["publish"]}
    for search in r.of["search"]:
        end = r.by_number[search["no"]]
        if end["id"] in published:
            continue
        found = [name for name in search["found"] if name != "prompt's root" or r.claims[end["id"]]["n"] not in proved]
        # A place that lacks even the public root has shown nothing.
        if end["status"] == "final" and not end["games"] and (search["has_root"] or found):
            yield f"{search['place']} has the {found} of {r.tell(end)}" if found else None


@check("97")
def listed(r: Any) -> Cases:
    """A gateway lists each answer once, under its own user, with its price (an ordered audit included) and its fate.
    Each that was delivered is in some list, unless a gateway that was asked for it has lost its disk since."""
    ids = set()
    for usage in r.of["usage"]:
        rows = usage["rows"] or []
        is_sound = usage["rows"] is not None and len({row["id"] for row in rows}) == len(rows)
        yield None if is_sound else f"{r.when(usage)} gave {usage['user']} no list, or an answer twice"
        for row in rows:
            ids.add(row["id"])
            if end := r.ends.get(row["id"]):
                shown = usage["user"], int(row["price"]), row["overturned"] == "true", row["refunded"] == "true"
                price = end["price"] + (end["audit"]["price"] if end["audit"] and end["audit"]["ordered"] else 0)
                true = r.named[end["user"]], price, end["status"] == "overturned", end["refunded"]
                yield None if shown == true else f"{r.when(usage)} lists {shown} for {true}: {r.tell(end)}"
    for receipt in r.receipts if r.of["usage"] else []:
        tries = r.attempts[receipt["attempt"]["n"]]
        faults = [fault["what"] for a in tries for fault in r.faults(a["sent"], float("inf"), a["gateway"])]
        if "wipe" not in faults and "old" not in faults:
            yield None if receipt["id"] in ids else f"no gateway lists {receipt['id'][:8]}, given to {r.when(receipt)}"
