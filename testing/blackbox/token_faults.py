"""Scenarios aimed at the tokens that replicas keep beside the log, with long and repeated prompts among short ones."""

import contextlib
import random
import shutil
import threading
from collections.abc import Sequence
from time import sleep
from typing import Any

import damage
from clients import WORDS
from judge_faults import QUICK_PLAYS
from market import Stuck, get, now, until
from scenarios import BRIEF, scenario

# With the default horizon of two windows, a few long answers fill a server, and little reaches the judge. A false
# challenger would have four minutes for a move on the longest answers, so only watchers play on those.
MICRO = {"hosts": {"model": "micro"}, "watchers": 1, "rate": 10, "window": 20, "plays": QUICK_PLAYS,
         "terms": {"horizon": "600s"}, "challengers": {"speed": 100, "longest": 7000}}
SHORT_LOG = {"judge_flags": ("--log-retention-mib", 1)}
LENGTHS = [255, 256, 257, 511, 2048, 2049] + [6000] * 6 + [20_000, 20_000, 100_000]
TEXTS = [" ".join(random.Random(n).choices(WORDS[:10], k=25_000)) for n in range(3)] + ["abcd" * 25_000]
IDS = [random.Random(n).choices(range(1000, 66_560), k=100_000) for n in range(2)]


def shared_text(r: random.Random) -> str:
    """The start of one of a few long texts, sometimes with one letter changed."""
    text = r.choice(TEXTS)[:r.choice(LENGTHS)]
    at = r.randrange(len(text))
    return text[:at] + "Z" + text[at + 1:] if r.random() < 0.3 else text


def wide_ids(r: random.Random) -> list[int]:
    """Tokens of up to 17 bits, which are fresh or have been sent before."""
    length = r.choice(LENGTHS)
    return r.choice(IDS)[:length] if r.random() < 0.5 else r.choices(range(1000, 66_560), k=length)


def long_shapes(s: Any) -> list[dict[str, Any]]:
    # No reference is run for a prompt of ids, so those go to honest servers and run to their end.
    honest = [server.name for server in s.servers]
    return [{"start": shared_text}, {"ids": wide_ids, "from": honest, "audited": 0, "habits": ["patient", "repeats"]}]


def buy_long(s: Any) -> list[threading.Event]:
    buyers = [s.c.buy_steadily(2, **shape) for shape in long_shapes(s)]
    sleep(8)
    return buyers


def status(judge: Any) -> dict[str, Any]:
    return get(judge.http, "/v1/status")[1] or {}


def wait_until_whole(s: Any) -> None:
    s.m.cli("operator", "wait", "--reopen", timeout=90)


def purge_logs(s: Any) -> None:
    """A new disk then needs a snapshot, which brings no tokens."""
    applied = status(s.m.leader())["applied"]

    def is_purged() -> bool:
        s.m.cli("operator", "hashes", must=False)
        sleep(0.5)
        return all(status(judge).get("purged", 0) > applied for judge in s.m.judges)
    until("the logs to be purged", is_purged)


def catch_refilling(s: Any, judge: Any) -> dict[str, Any]:
    """Wipes it, and returns its status once it has a snapshot and lacks tokens. A refill can end unseen."""
    for _ in range(10):
        with s.m.down([judge], "wipe"):
            pass
        limit = now() + 60
        while not (state := status(judge)).get("snapshots_installed"):
            if now() > limit:
                raise Stuck(f"{judge.name} got no snapshot in 60 s")
            sleep(0.002)
        if state["refilling"]:
            return state
    raise AssertionError("every refill ended before it was seen")


def flip_a_segment(s: Any, judge: Any) -> None:
    s.note("damage", node=judge.name, what=damage.flip(judge.data, "payloads/[0-9]*-*", s.r))


def keep_only(s: Any, judge: Any) -> None:
    """Salvages the judge from this disk alone. A replica can fetch what it is asked for, so only this shows what
    its own disk has. It leads first, so that its log has all that was acknowledged."""
    m = s.m

    def leads() -> bool:
        m.cli("operator", "hand-over", "--to", judge.replica, must=False)
        return m.leader() is judge
    until(f"{judge.name} to lead", leads)
    with m.down([other for other in m.judges if other is not judge], "wipe"):
        pass
    with m.fault("new-epoch", s.servers + s.cheaters + s.watchers + s.gateways):
        until("the replicas to start", lambda: all(map(status, m.judges)))
        sleep(2)
        m.cli("operator", "salvage", "--accept-loss")
        wait_until_whole(s)
    s.recover()
    s.readers.read_back(s.roles()[:2], f"after a salvage from {judge.name}")


@scenario(**MICRO)
def last_copy(s: Any) -> None:
    """The newest tokens are on three disks. Two of those are lost, and the third as soon as `operator wait` passes."""
    m = s.m
    buy_long(s)
    for kept in 1, 0, 2:
        roles = s.roles()
        holder, behind = roles[kept], roles[3:]
        lost = [judge for judge in roles[:3] if judge is not holder]
        with m.cut(behind, minority=behind):
            sleep(3)
            s.buy_some()
            m.kill(lost)
        with m.down(lost, "wipe"):
            s.readers.read_back([*behind, holder], "with two of three holders lost")
        wait_until_whole(s)
        with m.down([holder, behind[0]], "wipe"):
            s.readers.read_back(lost, "with the last holder lost")
        wait_until_whole(s)
        s.recover()


@scenario(**MICRO, **SHORT_LOG)
def refills(s: Any) -> None:
    """The leader's disk is lost while a replica is frozen in its refill. Then all disks are lost in three refills in a
    row, and at last a refilled one is the only one left."""
    m = s.m
    buy_long(s)
    purge_logs(s)
    for is_killed in False, True:
        leader, newcomer, *rest = s.roles()
        state = catch_refilling(s, newcomer)
        with m.paused([newcomer]), m.down([leader], "wipe"):
            s.note("frozen", node=newcomer.name, **{key: state.get(key) for key in ("refilling", "payloads_refilled")})
            s.readers.read_back(rest, "with one replica lost and one refilling")
            if is_killed:
                with m.down([newcomer]):
                    pass
        s.readers.read_back([leader, newcomer], "as they refill")
        wait_until_whole(s)
        s.recover()
    roles = s.roles()
    for pair in roles[:2], roles[2:4], roles[4:] + roles[:1]:
        with m.down(pair, "wipe"):
            pass
        wait_until_whole(s)
    keep_only(s, roles[4])


@scenario(**MICRO, **SHORT_LOG)
def flipped_bits(s: Any) -> None:
    """Bits flip in one replica's segments while another's disk is lost. Then they flip under a running replica, which
    nobody tells. Once it has had time to scrub, its disk is the only one left."""
    m = s.m
    buy_long(s)
    for _ in range(2):
        roles = s.roles()
        (rotten, lost, _), behind = s.r.sample(roles[:3], 3), roles[3:]
        with m.cut(behind, minority=behind):
            sleep(5)
            s.buy_some()
            m.kill([lost])
            for _ in range(40):
                flip_a_segment(s, rotten)
        with m.down([lost], "wipe"):
            s.readers.read_back([*behind, rotten], "with one holder lost and one damaged")
        wait_until_whole(s)
        s.recover()
    with m.down(pair := s.roles()[:2]):
        for judge in pair * 10:
            flip_a_segment(s, judge)
    s.readers.read_back(pair, "after a start on damaged segments")
    wait_until_whole(s)
    rotten = s.roles()[1]
    for _ in range(10):
        flip_a_segment(s, rotten)
    sleep(40)
    wait_until_whole(s)
    keep_only(s, rotten)


@scenario(**MICRO, **SHORT_LOG)
def blackouts(s: Any) -> None:
    """All five replicas are killed at once, also with the servers and gateways. Up to two come back empty."""
    m = s.m
    buy_long(s)
    for wiped, parties in (0, []), (2, []), (0, s.servers + s.gateways), (1, s.servers), (2, s.gateways), (0, []):
        roles = s.roles()
        with m.down(m.judges + parties, stall=True):
            for judge in roles[:wiped]:
                m.change_disk(judge, "wipe")
        s.readers.read_back(roles[:1], "after all five were killed")
        s.recover()
        m.ready(parties)
        sleep(s.r.uniform(1, 4))
        if s.r.random() < 0.5:
            m.cli("operator", "hashes", must=False)
    m.lose(s.roles()[:2])
    s.recover()


@scenario(**MICRO, **SHORT_LOG)
def busy_backup(s: Any) -> None:
    """A backup is taken under load, while one replica refills and one has damaged segments. All five disks are then
    lost. After the restore, so is the disk that it was put on.

    Of the purchases around the backup, those are recorded that were acknowledged before it began."""
    m, backup, over, ended = s.m, s.m.dir / "old/judge.backup", threading.Event(), []

    def buy(shape: dict[str, Any], r: random.Random) -> None:
        while not over.wait(0.1 if shape else 0.02):
            s.note("purchase", **(purchase := s.c.next_purchase({**shape, "audited": 0})))
            ended.append((purchase, s.c.attempt(purchase, r.choice(s.gateways), "patient", r, is_recorded=False)))
            s.c.flying.discard(purchase["n"])

    buyers = [s.steady, *buy_long(s)]
    purge_logs(s)
    for buyer in buyers:
        buyer.set()
    until("the purchases to end", lambda: not s.c.flying)
    m.watching.clear()
    threads = [s.c.spawn(buy, shape, random.Random(s.r.random())) for shape in [{}, {}, *long_shapes(s)]]
    sleep(4)
    rotten, lost = s.r.sample(m.judges, 2)
    with m.down([lost], "wipe"):
        for _ in range(10):
            flip_a_segment(s, rotten)
    m.leader()
    began = now()
    s.note("backup", said=m.cli("operator", "backup", backup), sent=began, back=now())
    sleep(3)
    over.set()
    for thread in threads:
        thread.join()
    with m.fault("restore", m.judges):
        with m.down(m.judges):
            for judge in m.judges:
                m.change_disk(judge, "wipe")
            shutil.rmtree(m.judges[0].data)
            m.cli("operator", "restore", backup, "--data", m.judges[0].data)
        wait_until_whole(s)
    for purchase, got in ended:
        if got["back"] < began:
            s.c.record(purchase, got)
    with m.fault("new-epoch", s.servers + s.cheaters + s.watchers + s.gateways):
        m.watching.set()
        with m.down(m.judges[:2], "wipe"):
            s.readers.read_back(m.judges[2:], "after a restore, with its disk lost")
        sleep(3)
    s.c.buy_steadily(10)
    buy_long(s)
    s.note("restore", mirror=status(s.mirror))
    s.hold(0, m.down([s.mirror], "wipe"))


@scenario(**BRIEF, hosts={"hangs": True})
def hung_segments(s: Any) -> None:
    """The disk of the follower that all parties use hangs in the flush of a segment, and then the leader's. Then only
    the segments hang, of two followers and at last of the leader. Purchases must go on meanwhile."""
    m, (leader, victim, *rest) = s.m, s.roles()
    with m.cut(s.servers + s.watchers + s.gateways, [leader, *rest], leaves_a_way=True):
        sleep(4)
    s.c.buy_steadily(3, words=300)

    def hang(judges: Sequence[Any], only: str) -> None:
        with contextlib.ExitStack() as hung:
            for judge in judges:
                hung.enter_context(m.hung(judge, "segment", only, serves=True))
            s.pest.besiege(s.servers[0])
            sleep(18)
            s.buy_some()
        s.recover()

    hang([victim], "")
    hang(s.roles()[:1], "")
    hang(s.roles()[1:3], "/payloads/")
    hang(s.roles()[:1], "/payloads/")


@scenario(**{**MICRO, "challengers": {"speed": 100}}, **SHORT_LOG, pests=0)
def long_game(s: Any) -> None:
    """A right answer of 100,000 tokens is challenged, as its server and two replicas come back with empty disks."""
    m, server = s.m, s.servers[0]
    s.c.buy_at_once(1, start=lambda r: r.choice(TEXTS)[:100_000], **{"from": [server.name]})
    until("its claim", lambda: any(claim["positions"] > 100_000 for claim in list(s.c.claims.values())))
    with m.down([server, *s.roles()[:2]], "wipe"):
        s.pest.besiege(server)
    s.recover()
    # What the false challenger has for its last move: its work once, and again for each of three crashes.
    s.settling += 4 * 120
