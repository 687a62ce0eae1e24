"""Scenarios aimed at the judge's pauses of log time, its choice of a leader, its connection slots and its histories."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from time import sleep
from typing import Any

from market import get, now, until
from scenarios import ALONE, scenario

QUICK_PLAYS = ["prompt", "scatter"]
SLOW_PLAYS = ["prompt", "last_moment"]


def go_idle(s: Any) -> None:
    s.steady.set()
    until("the purchases to end", lambda: not s.c.flying)
    sleep(3)


def besiege_all(s: Any) -> None:
    for server in s.servers:
        s.pest.besiege(server)


def wait_for_stop_or_service(judge: Any) -> None:
    until(f"{judge.name} to stop", lambda: judge.is_ending or get(judge.http, "/readyz")[0] == 200, 30)


@contextlib.contextmanager
def moved_aside(m: Any, judges: list[Any]) -> Iterator[None]:
    """Restarts these replicas on empty directories, as if their volumes were not mounted, and in the end on their
    own."""
    with m.down(judges):
        for judge in judges:
            judge.data.rename(m.dir / "old" / f"{judge.name}.aside")
            judge.data.mkdir()
    yield
    with m.down(judges):
        for judge in judges:
            shutil.rmtree(judge.data)
            (m.dir / "old" / f"{judge.name}.aside").rename(judge.data)


@scenario(watchers=1, window=30, allowance=60, pests=0, audits=0, plays=QUICK_PLAYS)
def narrow_idle(s: Any) -> None:
    """Large packets from idle parties to two, three or four replicas are lost. Log time must go on, long before its
    pause could run out."""
    m, parties = s.m, s.servers + s.cheaters + s.watchers + s.gateways
    for first, count in (0, 2), (0, 3), (0, 4), (1, 4):
        go_idle(s)
        roles = s.roles()
        narrow = roles[first:first + count]
        # The parties' connections are first driven to those replicas.
        with m.cut(parties, [judge for judge in roles if judge not in narrow], leaves_a_way=True):
            sleep(3)
        with m.cut(parties, narrow, "large", leaves_a_way=True):
            sleep(8)
            with m.fault("still-narrow", [], serves=True):
                sleep(5)
        s.steady = s.c.buy_steadily(25)
        s.recover()


@scenario(watchers=1, window=45, allowance=45, pests=0.5, plays=QUICK_PLAYS)
def narrow_failover(s: Any) -> None:
    """Large packets from the parties to all five replicas are lost among open games. Meanwhile leaders are killed and
    wiped, and then all five restart."""
    m = s.m
    s.c.buy_steadily(3, words=300)
    s.in_game()
    besiege_all(s)
    with m.cut([node for node in m.nodes.values() if node not in m.judges], m.judges, "large", leaves_a_way=True):
        for how, count in ("kill", 1), ("wipe", 2), ("term", 1), ("kill", 5):
            sleep(5)
            with m.down(s.roles()[:count], how):
                sleep(0.5)
        sleep(6)
    s.recover()


@scenario(watchers=1, window=50, allowance=50, pests=0.5, rate=15, plays=QUICK_PLAYS)
def shifting_ways(s: Any) -> None:
    """Every few seconds, the parties' ways to another set of replicas fail in another manner, and the leader may go
    too. It is the judge's fault, and excuses no party."""
    m, parties, end = s.m, s.servers + s.cheaters + s.watchers + s.gateways, now() + 45
    s.c.buy_steadily(3, words=300)
    while now() < end:
        roles, way = s.roles(), s.r.choice(["large", "large", "both", "packets"])
        judges = s.r.sample(roles, s.r.randint(2, 5))
        besiege_all(s)
        with m.cut(*s.r.choice([(parties, judges), (judges, parties)]), way, leaves_a_way=True):
            sleep(s.r.uniform(0.3, 2))
            with s.r.choice([m.down, m.paused])(s.r.choice([roles[:1], roles[:2], roles[3:], []])):
                sleep(s.r.uniform(0.3, 4))
    s.recover()


@scenario(allowance=1, window=15, pests=0.5, plays=SLOW_PLAYS)
def narrow_peers(s: Any) -> None:
    """Large packets are lost on random links between the replicas, and one may be down. Parties have next to no
    allowance."""
    m, end = s.m, now() + 50
    s.c.buy_steadily(3, words=300)
    while now() < end:
        with contextlib.ExitStack() as faults:
            faults.enter_context(m.down(s.r.sample(m.judges, s.r.randint(0, 1))))
            for _ in range(s.r.randint(1, 3)):
                source, *others = s.r.sample(m.judges, 5)
                ends = [source], others[:s.r.randint(1, 4)]
                faults.enter_context(m.cut(*s.r.sample(ends, 2), "large"))
            sleep(s.r.choice([1, 3, 6, 9]))
    s.recover()


@scenario(allowance=1, window=15, pests=0.5, plays=SLOW_PLAYS)
def stalling_leaders(s: Any) -> None:
    """Whoever leads is paused again and again for under 2 s, at last with two followers down. Parties have next to no
    allowance."""
    m = s.m

    def stall(seconds: float) -> None:
        end = now() + seconds
        while now() < end:
            with m.paused([m.leader()]):
                sleep(s.r.choice([0.1, 0.3, 0.45, 0.9, 1.7]))
            sleep(s.r.choice([0.05, 0.3, 0.55, 0.8]))

    besiege_all(s)
    stall(25)
    s.recover()
    with m.down(s.roles()[3:]):
        besiege_all(s)
        stall(12)
        with m.fault("two-down", [], serves=True):
            sleep(5)
    s.recover()


@scenario(window=15, pests=0.5, plays=QUICK_PLAYS)
def unmounted(s: Any) -> None:
    """Five, four and three replicas restart on empty directories. `operator wait` must found nothing, and nothing is
    lost once the disks are back."""
    m = s.m
    for count in 5, 4, 3:
        s.in_game()
        with moved_aside(m, s.roles()[:count]):
            with m.fault("trap", m.judges, stall=True, minority=m.judges):
                m.cli("operator", "wait", timeout=4, must=False)
                sleep(2)
        s.recover()


@scenario(window=15, pests=0.5, plays=QUICK_PLAYS)
def stand_ins(s: Any) -> None:
    """A directory is moved aside or copied, and a newer one acknowledges claims. The old one then meets only the two
    replicas that are behind."""
    m = s.m
    for is_copy in False, True, False:
        leader, holder, victim, *behind = s.roles()
        aside = m.dir / "old" / "aside"
        with m.down([victim]):
            if is_copy:
                subprocess.run(["cp", "-a", "--sparse=always", victim.data, aside], check=True)
            else:
                victim.data.rename(aside)
                victim.data.mkdir()
        s.recover()
        with contextlib.ExitStack() as away:
            with m.cut(behind, minority=behind):
                sleep(1)
                s.buy_some()
                away.enter_context(m.down([leader, holder]))
                with m.down([victim, *behind]):
                    shutil.rmtree(victim.data)
                    aside.rename(victim.data)
            with m.fault("trap", [victim, *behind], stall=True, minority=[victim, *behind]):
                sleep(6)
        s.recover()


@scenario(watchers=1, window=30, pests=0.5, plays=SLOW_PLAYS)
def salvage(s: Any) -> None:
    """Three and then four followers lose their disks among open games. The leader's has all that was acknowledged, so a
    salvage may lose nothing.

    A disk that was given up then comes back. It must stop, and answer nothing."""
    m, parties = s.m, s.servers + s.cheaters + s.watchers + s.gateways
    for count in 3, 4:
        s.in_game()
        besiege_all(s)
        lost, aside = s.roles()[-count:], m.dir / "old" / "aside"
        with m.down(lost, "wipe"):
            lost[0].data.rename(aside)
            lost[0].data.mkdir()
        with m.fault("trap", m.judges, stall=True, minority=m.judges):
            m.cli("operator", "salvage", timeout=10, must=False)
            sleep(4)
        # Parties may start again by themselves, which costs them what a restart does.
        with m.fault("new-epoch", parties):
            m.cli("operator", "salvage", "--accept-loss")
            m.cli("operator", "wait", "--reopen", timeout=90)
        s.recover()
        returner = lost[0]
        with m.down([returner]):
            shutil.rmtree(returner.data)
            aside.rename(returner.data)
            returner.may_stop = True
        with m.fault("given-up", [returner], minority=[returner], serves=True):
            wait_for_stop_or_service(returner)
            sleep(3)
        with m.down([returner], "wipe"):
            returner.may_stop = False
        s.recover()


@scenario(watchers=1, pests=0.5, window=40, allowance=10, plays=SLOW_PLAYS, judge_flags=("--log-retention-mib", 1))
def salvage_behind(s: Any) -> None:
    """Two followers are cut off among open games, and the other three go on selling and are lost. No party is told of
    the salvage.

    The recorder looks away for what is undone. Later all three old disks come back at once, and must not outvote the
    two."""
    m, parties = s.m, s.servers + s.cheaters + s.watchers + s.gateways
    sleep(5)
    go_idle(s)
    s.c.buy_at_once(20, **{"from": [s.cheaters[1].name]})
    m.watching.clear()
    sleep(2)
    roles = s.roles()
    lost, kept = roles[:3], roles[3:]
    with m.cut(kept):
        end = now() + 12
        while now() < end:
            s.c.buy_unrecorded(5)
        sleep(1)
        m.kill(lost)
    with m.fault("restore", m.judges):
        for judge in lost:
            judge.data.rename(m.dir / "old" / judge.name)
            judge.data.mkdir()
        m.start(lost)
        sleep(2)
        m.cli("operator", "salvage", "--accept-loss")
        m.cli("operator", "wait", "--reopen", timeout=90)
    with m.fault("new-epoch", parties):
        m.watching.set()
        sleep(3)
    s.c.buy_steadily(25)
    besiege_all(s)
    sleep(10)
    s.note("restore", mirror=get(s.mirror.http, "/v1/status")[1])
    s.hold(0, m.down([s.mirror], "wipe"))

    def swap() -> None:
        for judge in lost:
            old, spare = m.dir / "old" / judge.name, m.dir / "old" / "spare"
            judge.data.rename(spare)
            old.rename(judge.data)
            spare.rename(old)

    with m.down(lost):
        swap()
        for judge in lost:
            judge.may_stop = True
    with m.fault("trap", m.judges, stall=True, minority=m.judges):
        sleep(6)
    with m.down(lost):
        swap()
        for judge in lost:
            judge.may_stop = False
    s.recover()


@scenario(ALONE, watchers=1, window=20, allowance=10, pests=0.5, rate=10, plays=QUICK_PLAYS)
def crowded_failover(s: Any) -> None:
    """512 idle bonded keys fill the slots of two replicas. The lead goes from one to the other, and a besieged server
    and the watcher restart meanwhile."""
    m, seeds = s.m, s.bond_flooders(512)
    leader, heir, *_ = s.roles()
    crowds = [m.add_hostile("sit", m.dir / "keys/cluster.toml", judge.replica, *seeds) for judge in (leader, heir)]
    with m.attacked("flood", crowds):
        sleep(15)
        s.in_game()
        besiege_all(s)
        with m.down([s.servers[0], *s.watchers]):
            m.cli("operator", "hand-over", "--to", heir.replica, must=False)
        sleep(20)
        besiege_all(s)
        with m.paused([m.leader()]):
            sleep(3)
        sleep(20)
    s.recover()
