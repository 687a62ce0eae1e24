"""Scenarios with hundreds of purchases a second, or with more than the servers can take."""

import os
from time import sleep
from typing import Any

import wire
from clients import Judge
from judge_faults import QUICK_PLAYS
from market import now, until
from readers import transcripts_of
from scenarios import scenario
from token_faults import MICRO, SHORT_LOG, TEXTS, wait_until_whole


@scenario(servers=3, rate=15, window=20, pests=0.01, plays=QUICK_PLAYS, terms={"horizon": "600s"}, **SHORT_LOG)
def rush(s: Any) -> None:
    """400 purchases fall due each second, while disks are lost, the leader is paused, and every role is killed."""
    m, honest = s.m, [server.name for server in s.servers]
    for _ in range(8):
        s.c.buy_steadily(50, words=3, tokens=4, audited=0.02, **{"from": honest})
    sleep(4)
    for fault, seconds in [(lambda: m.down(s.roles()[:2], "wipe"), 1),
                           (lambda: m.paused(s.roles()[:1], serves=True), 5),
                           (lambda: m.down([s.servers[0], s.gateways[0], s.watchers[0]]), 0.5),
                           (lambda: m.down(m.judges, stall=True), 1)]:
        s.hold(seconds, fault())
        wait_until_whole(s)
        sleep(2)


@scenario(**{**MICRO, "terms": {}, "rate": 2, "shape": {"patience": 135}})
def full_servers(s: Any) -> None:
    """Long orders fill the servers to their caps, and the leader is killed. A request may wait at its gateway for
    two minutes, and must then be told. Each is served in the end."""
    honest = [server.name for server in s.servers]
    long_ones = s.c.buy_steadily(4, start=lambda r: r.choice(TEXTS)[:r.choice([20_000, 60_000, 100_000])],
                                 patience=135, **{"from": honest})
    sleep(6)
    long_ones.set()
    s.steady.set()
    with s.m.down(s.roles()[:1]):
        sleep(1)
    until("the long orders to be served", lambda: not s.c.flying, 240)


@scenario(watchers=1, window=15, plays=QUICK_PLAYS)
def former_reader(s: Any) -> None:
    """A reader is removed while two replicas are cut off. It asks on, also as those come back on older disks."""
    m, reader = s.m, wire.Signer(os.urandom(32))
    key, judge = m.account("former-reader", "reader", reader.public.hex()), Judge(m, reader)
    m.cli("operator", "admit", key)
    for judge.replica in range(5):
        until("the reader to be given tokens", lambda: judge.ask(transcripts_of([0]))["transcripts"]["items"])
    m.save_disks(m.judges)

    def ask_all() -> None:
        for judge.replica in range(5):
            page = judge.ask(transcripts_of([0]))["transcripts"]
            s.note("pry", way="a reader that was removed", at=judge.name, back=now(), got=bool(page and page["items"]))

    behind = s.roles()[:2]
    with m.cut(behind, minority=behind):
        m.cli("operator", "admit", key, "--remove")
        ask_all()
    for nodes, how in (behind, "old"), (m.judges, "kill"):
        with m.down(nodes, how):
            pass
        ask_all()
        s.recover()
        ask_all()
