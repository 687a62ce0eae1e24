"""Scenarios and checks of the gateways' books: several API keys to a user, with limits and a webhook, under faults."""

import contextlib
import csv
import http.server
import json
import signal
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from time import sleep
from typing import Any

from checks import check, grouped
from judge_faults import QUICK_PLAYS
from market import get, now, until
from scenarios import ALONE, scenario

NAMES = "ann", "bob", "capped"
LIMITS = {"bob": 10**9, "capped": 1500}
VOLUME_MIB = 256
HOOK_PORT = 9100


class Receiver(http.server.BaseHTTPRequestHandler):
    """A webhook that refuses every third post."""

    posts = 0
    accepted: list[dict[str, Any]] = []

    def do_POST(self) -> None:
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        Receiver.posts += 1
        is_accepted = Receiver.posts % 3 != 0
        Receiver.accepted += [event["data"]] * is_accepted
        self.send_response(200 if is_accepted else 500)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


def give_keys_and_a_webhook(s: Any) -> None:
    """Gives each user its API keys, and the gateways one webhook."""
    keys = s.m.dir / "keys"
    entries = json.loads((keys / "api-keys.json").read_text())
    for api_key, key_file in list(entries.items()):
        entries |= {f"{api_key}.{it}": {"key_file": key_file, "name": it, "limit": LIMITS.get(it)} for it in NAMES}
    (keys / "api-keys.json").write_text(json.dumps(entries))
    (keys / "webhook.secret").touch(0o600)
    (keys / "webhook.secret").write_text("whsec_" + "QUJD" * 11)
    router = s.gateways[0].host.removesuffix("2") + "1"
    receiver = http.server.ThreadingHTTPServer((router, HOOK_PORT), Receiver)
    receiver.handle_error = lambda *_: None  # type: ignore[method-assign]  # A gateway may die in mid-post.
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    for gateway in s.gateways:
        gateway.argv += ["--webhook", f"http://{router}:{HOOK_PORT}/", "--webhook-secret", keys / "webhook.secret"]
    s.c.last_reads.append(lambda: read_books(s))


def equip(s: Any) -> None:
    """The gateways also share one small disk for their books."""
    give_keys_and_a_webhook(s)
    s.books = s.m.dir / "books"
    s.books.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "none", s.books], check=True)
    for gateway in s.gateways:
        gateway.argv[gateway.argv.index("--data") + 1] = s.books
        s.m.prepare_hang(gateway)


def read_books(s: Any) -> None:
    for gateway in s.gateways:
        for user in (name for name, party in s.m.parties.items() if party["role"] == "user"):
            for name in NAMES:
                headers = {"Authorization": f"Bearer sk-{user}.{name}"}
                usage, listing = (get((gateway.host, 8400), f"/v1/{it}", 30, headers) for it in ("usage", "usage.csv"))
                is_read = usage[0] == listing[0] == 200
                s.note("books", at=gateway.name, back=now(), user=user, name=name, limit=LIMITS.get(name),
                       spent=usage[1]["spent"] if is_read else None,
                       ids=[row["id"] for row in csv.DictReader(listing[1].splitlines())] if is_read else [])
    fallen = {id for id, status in s.c.statuses.items() if status == "overturned"}
    deadline = now() + 140  # Six refusals in a row.
    until("the last events", lambda: fallen <= {it["id"] for it in Receiver.accepted} or now() > deadline, 150)
    s.note("events", events=Receiver.accepted)


def full_disk(s: Any) -> Any:
    filler: Path = s.books / "filler"

    def fill() -> None:
        with contextlib.suppress(OSError):
            filler.write_bytes(bytes(VOLUME_MIB << 20))

    return s.m.fault("full", s.gateways, fill, filler.unlink)


def overlapping_restart(s: Any, gateway: Any) -> None:
    """The next process starts as soon as the last has freed its ports."""
    with s.m.fault("term", [gateway]):
        last, gateway.is_ending = gateway.process, True
        last.send_signal(signal.SIGTERM)
        until("the port to be free", lambda: get((gateway.host, 8400), "/health")[0] is None)
        gateway.http = gateway.host, gateway.http[1] + 1
        gateway.argv[gateway.argv.index("--http") + 1] = f"{gateway.host}:{gateway.http[1]}"
        s.m.start([gateway])
        last.wait()
    s.recover()


def damaged_log(s: Any) -> None:
    """The gateways start on a write-ahead log with a flipped bit. They must sell nothing until it is mended."""
    with s.m.down(s.gateways):
        (log,) = s.books.glob("*.sqlite-wal")
        sound = log.read_bytes()
        log.write_bytes(sound[:100] + bytes([sound[100] ^ 1]) + sound[101:])
    for gateway in s.gateways:
        until("a refusal", lambda it=gateway: "cannot use the books" in (get(it.http, "/readyz")[1] or ""))
    with s.m.down(s.gateways):
        log.write_bytes(sound)
    s.recover()


def faults_of_gateways(s: Any) -> None:
    first, second = s.gateways
    s.hold(0.5, s.m.down([first]))
    s.hold(3, s.m.paused([second]))
    overlapping_restart(s, first)
    with s.m.hung(second, "any", only="purchases"):
        s.buy_some()
    s.hold(3, full_disk(s))
    damaged_log(s)


SETUP = {"equip": equip, "window": 8, "pests": 0.05, "plays": QUICK_PLAYS,
         "shape": {"key_names": NAMES, "audited": 0.1}}


@scenario(ALONE, **SETUP)
def books_briefly(s: Any) -> None:
    """Each fault of a gateway and of its disk, once."""
    faults_of_gateways(s)


@scenario(rate=40, **{**SETUP, "window": 25})
def books(s: Any) -> None:
    """Those faults twice, a server that drains and comes back dearer, a stall of the judge, and a salvage."""
    m = s.m
    faults_of_gateways(s)
    s.servers[0].argv += ["--output-price", "3"]
    s.hold(0.5, m.down(s.servers[:1], "term"))
    s.hold(8, m.paused(m.judges, stall=True))
    with m.down(s.roles()[-3:], "wipe"):
        pass
    with m.fault("trap", m.judges, stall=True, minority=m.judges):
        sleep(4)
    with m.fault("new-epoch", s.servers + s.cheaters + s.watchers + s.gateways):
        m.cli("operator", "salvage", "--accept-loss")
        m.cli("operator", "wait", "--reopen", timeout=90)
    s.recover()
    faults_of_gateways(s)


@check("97, 107")
def books_agree(r: Any) -> Iterator[str | None]:
    """Each API key lists just the answers that the judge has for its requests, and has spent what they cost.

    None has passed its limit, and the webhook has accepted an event for each answer that fell, and for no other."""

    def owner(end: dict[str, Any]) -> tuple[str, str | None]:
        purchase = r.purchases[r.claims[end["id"]]["n"]]
        return purchase["user"], purchase["key_name"]

    def cost(end: dict[str, Any]) -> int:
        audit = end["audit"] or {}
        pays_audit = audit.get("ordered") and audit["status"] == "passed" and not audit.get("refunded_by")
        return end["price"] * (not end["refunded"]) + (audit["price"] if pays_audit and end["status"] == "final" else 0)

    bought = grouped(r.ends.values() if r.of["books"] else [], owner)
    for it in r.of["books"]:
        ends, who = bought[it["user"], it["name"]], f"{r.when(it)}: {it['name']} of {it['user']}"
        differing = Counter(it["ids"]) != Counter(end["id"] for end in ends)
        yield f"{who} lists {len(it['ids'])} answers, and has bought {len(ends)}" if differing else None
        paid = sum(map(cost, ends))
        yield None if it["spent"] == paid else f"{who} has spent {it['spent']}, and its answers cost {paid}"
        yield None if paid <= (it["limit"] or paid) else f"{who} has paid {paid}, with a limit of {it['limit']}"
    for it in r.of["events"]:
        posted = {event["id"]: event["key_name"] for event in it["events"]}
        for end in r.ends.values():
            due = owner(end)[1] if end["status"] == "overturned" else None
            yield None if posted.get(end["id"]) == due else f"the webhook's event is not for {due}: {r.tell(end)}"
