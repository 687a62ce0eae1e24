"""Scenarios in which a server or the watchers are away for longer than a window, and others must wait or stand in."""

from time import sleep
from typing import Any

from judge_faults import QUICK_PLAYS
from scenarios import scenario

SHORT_WINDOW = {"window": 8, "allowance": 150, "audits": 0.05, "pests": 0, "plays": QUICK_PLAYS, "rate": 15}
BESIEGED = {"window": 20, "allowance": 24, "pests": 0.1, "plays": QUICK_PLAYS, "rate": 15}


@scenario(watchers=1, **SHORT_WINDOW)
def absent_watcher(s: Any) -> None:
    """The only watcher is stopped, paused, killed and wiped, each time for longer than the window."""
    m = s.m
    s.hold(11, m.down(s.watchers, "term"))
    m.ready(s.watchers)
    s.hold(11, m.paused(s.watchers), m.down(s.roles()[:1], "wipe"))
    s.hold(0, m.down(s.watchers, "term"))
    m.ready(s.watchers)
    s.hold(11, m.down(s.watchers))
    sleep(s.r.uniform(0, 0.5))
    s.hold(11, m.down(s.watchers, "wipe"), m.down(s.roles()[:2]))


@scenario(watchers=3, **SHORT_WINDOW)
def rebooted_watchers(s: Any) -> None:
    """Three watchers are stopped in good order, together and then in turn. They return after the window."""
    m = s.m
    s.hold(11, m.down(s.watchers, "term"))
    m.ready(s.watchers)
    with m.down(s.watchers[:1], "term"):
        sleep(3)
        with m.down(s.watchers[1:2], "term"):
            sleep(3)
            s.hold(10, m.down(s.watchers[2:], "term"))
    s.recover()


@scenario(watchers=1, **SHORT_WINDOW)
def starved_watcher(s: Any) -> None:
    """For three windows the only watcher has too little processor time to check what is sold."""
    long_lies = s.c.buy_steadily(8, words=300, tokens=200, **{"from": [s.cheaters[0].name]})
    with s.m.throttled(s.watchers, 0.02):
        sleep(24)
    long_lies.set()
    s.recover()


@scenario(watchers=1, **BESIEGED)
def orphans(s: Any) -> None:
    """A besieged server with no standby is lost. The only watcher is restarted as it volunteers, and in mid-defence."""
    m = s.m
    sleep(10)
    m.lose(s.servers[:1])
    s.pest.besiege(s.servers[0])
    for seconds, how in (16, "wipe"), (4, "term"), (7, "wipe"), (1, "kill"), (1, "term"):
        sleep(seconds)
        with m.down(s.watchers, how):
            pass
        m.ready(s.watchers)
    s.hold(2, m.down(s.roles()[:1]))


@scenario(standby=True, **BESIEGED)
def lost_with_its_standby(s: Any) -> None:
    """A besieged server is lost, and so is its standby, before or after that has volunteered."""
    m = s.m
    sleep(10)
    m.lose(s.servers[:1])
    s.pest.besiege(s.servers[0])
    sleep(s.r.choice([0, 20, 27.5]))
    m.lose([s.standby])
    s.hold(5, m.paused(s.roles()[:1], serves=True), m.down(s.watchers[:1], "wipe"))


@scenario(**BESIEGED)
def late_return(s: Any) -> None:
    """A besieged server comes back on an empty disk just as its deadlines pass, and another wakes then."""
    m = s.m
    sleep(10)
    with m.down(s.servers[:1], "wipe"), m.paused(s.servers[1:]):
        for server in s.servers:
            s.pest.besiege(server)
        sleep(s.r.uniform(27.5, 29))
    s.recover()


@scenario(cheaters=1, accomplices=0, **{**SHORT_WINDOW, "shape": {"from": ["server-0", "server-1"]}})
def late_contradictions(s: Any) -> None:
    """A cheater streams other tokens than it claims. The gateways can show that only once its answers are final."""
    m, (cheater,) = s.m, s.cheaters
    with m.down([cheater]):
        cheater.argv[cheater.argv.index("--lie") + 1] = m.parties[cheater.name]["lie"] = "output"
    m.ready([cheater])
    shape = {"from": [cheater.name], "streamed": 1, "audited": 0, "habits": ["patient"], "tokens": 24}
    for is_restarted in False, True:
        streams = s.c.buy_steadily(20, **shape)
        sleep(2)
        with m.cut(s.gateways, m.judges):
            sleep(2)
            streams.set()
            sleep(10)
            if is_restarted:
                with m.down(s.gateways):
                    pass
        s.recover()


@scenario(**{**BESIEGED, "window": 60, "pests": 0})
def siege_after_a_kill(s: Any) -> None:
    """A server with over 600 answers pending comes back on an empty disk, and finds all of them challenged."""
    server = s.servers[0]
    s.c.buy_at_once(600, **{"from": [server.name]})
    with s.m.down([server], "wipe"):
        s.pest.besiege(server)
        sleep(2)
    s.recover()
