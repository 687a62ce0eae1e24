"""Scenarios in which the seed draws the order of a party's set-up, and parts of it are taken back during games."""

import math
from collections.abc import Callable
from time import sleep
from typing import Any

from clients import Judge
from judge_faults import QUICK_PLAYS
from market import now, until
from scenarios import scenario

LATE = {"watchers": 0, "window": 40, "plays": QUICK_PLAYS, "rate": 15}


def in_any_order(s: Any, steps: list[Callable[[], object]]) -> None:
    """Takes the steps as the seed says. One that is refused for want of another is taken again at the end."""
    refused = []
    for step in s.r.sample(steps, len(steps)):
        if step() is False:
            refused.append(step)
        sleep(s.r.uniform(0, 2))
    for step in refused:
        assert step() is not False, "a step of the set-up was refused twice"


@scenario(shape={"audited": 0}, **LATE)
def late_watcher(s: Any) -> None:
    """Lies are sold before the only watcher is started, funded, admitted and permitted.

    It is then stopped, removed and barred, each time as its games begin."""
    m = s.m
    steps: list[Callable[[], object]] = []
    watcher = m.add("watcher", later=steps)
    s.watchers.append(watcher)

    def await_seat() -> None:
        until("its seat", lambda: any(seat["reports"] for seat in Judge(m).account(watcher.key)["seats"]))
        watcher.seated_from = min(watcher.seated_from, now())
        m.ready([watcher])

    in_any_order(s, [*steps, lambda: m.start([watcher]), lambda: m.cli("operator", "admit", watcher.key)])
    await_seat()
    for consent in s.r.sample(["admit", "permit", "start"] * 2, 6):
        s.in_game()
        if consent == "start":
            s.hold(s.r.uniform(0, 1), m.down([watcher], s.r.choice(["kill", "term", "wipe"])))
        else:
            watcher.seated_from = math.inf  # Either command ends its seat.
            m.cli("operator", consent, watcher.key, "--remove" if consent == "admit" else "--deny")
            sleep(s.r.uniform(0.5, 3))
            m.cli("operator", consent, watcher.key)
        await_seat()


@scenario(
    cheaters=1,
    accomplices=0,
    audits=0,
    pests=0.3,
    allowance=20,
    shape={"audited": 0, "from": ["server-0", "server-1"]},
    **LATE,
)
def late_standby(s: Any) -> None:
    """A standby is started, funded and named during its server's games, and is dropped and named again.

    The server is then lost, with no watcher to stand in."""
    m, server = s.m, s.servers[0]
    steps: list[Callable[[], object]] = []
    standby = m.add("standby", "--server", server.key, later=steps)
    plain_argv = list(server.argv)

    def restart_server(names_it: bool) -> None:
        s.pest.besiege(server)
        with m.down([server], s.r.choice(["kill", "term"])):
            server.argv = plain_argv + ["--standby", standby.key] * names_it
        m.ready([server])

    in_any_order(s, [*steps, lambda: m.start([standby]), lambda: restart_server(True)])
    for names_it in False, True:
        sleep(s.r.uniform(0.5, 3))
        restart_server(names_it)
    sleep(s.r.uniform(2, 4))
    m.lose([server])
    s.pest.besiege(server)
    s.recover()
