"""What is done to the market. Unless a scenario is marked as a limit, no honest party is away for longer than its allowance in all,
and some watcher is at work for about a third of every window or more. So the checks excuse nobody."""
import contextlib
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from time import sleep

import damage
import wire
from clients import Challenger, Clients, Judge
from market import get, now, until
from readers import Readers

SCENARIOS, LIMITS, OPEN_BUGS = {}, {}, {}
ALONE = {}  # These need the cores to themselves, and run only if named.
LIES = "anywhere first last weights input stop output".split()
PLAYS = "prompt last_moment silent garbage scatter".split()
WINDOW, RESPONSE, ALLOWANCE = 25, 3, 25
# By security.md, a round of log time is a quarter of a response window. It is held for 12 s, for 100 ms for each of some 80 keys that have no seat,
# and for 12 s if one does not come for its turn. It may then run at a tenth of its pace, for 7.5 s. The recorder's readings take the last half second.
ROUND = {"round_ms": RESPONSE * 250, "longest_round": 40}


def scenario(table=SCENARIOS, **setup):
    def register(play):
        table[play.__name__.replace("_", "-")] = play, setup
        return play
    return register


class Stage:
    """A running market under steady load."""

    def __init__(self, market, seed, note, servers=2, cheaters=2, watchers=2, rate=25, window=WINDOW, response=RESPONSE, allowance=ALLOWANCE,
                 audits=0.1, pests=0.2, plays=None, terms={}, judge_flags=(), via_mirror=False, standby=False, accomplices=1, shape={},
                 hosts={}, users=4, relayed=False, flags={}, stakes={}, challengers={}, equip=lambda stage: None):
        self.m, self.r, self.note = m, r, _ = market, random.Random(f"{seed} faults"), note
        m.found({"challenge-window": f"{window}s", "response-window": f"{response}s", "allowance": f"{allowance}s",
                 "audit-share": audits, **terms}, judge_flags, **hosts)
        m.add_users(users)
        self.mirror = m.add("mirror")
        self.servers = [m.add("server") for _ in range(servers)]
        lies = LIES if cheaters >= len(LIES) else ["anywhere", *r.sample(LIES[1:], cheaters - 1)]
        plays = plays or ["prompt", *r.sample(PLAYS[1:], 4)] * 2
        self.cheaters = [m.add("cheater", "--lie", lie, "--play", play, *flags.get("cheater", ()), stake=stakes.get("cheater"), lie=lie, play=play)
                         for lie, play in zip(lies, plays)]
        self.watchers = [m.add("watcher", *["--mirror", f"http://{self.mirror.host}:8470"] * via_mirror, *flags.get("watcher", ()), stake=stakes.get("watcher"))
                         for _ in range(watchers)]
        if standby:
            self.standby = m.add("standby", "--server", self.servers[0].key)
            self.servers[0].argv += ["--standby", self.standby.key]
        if relayed:
            self.relay = m.add_hostile("relay", self.servers[0].host)
            self.servers[0].argv += ["--endpoint", f"http://{self.relay.host}:8420"]
            m.start([self.relay])
        self.gateways = [m.add("gateway") for _ in range(2)]
        self.c = Clients(m, seed, note)
        equip(self)
        # One at a time, since each measures its speed as it starts.
        for node in m.of("mirror", "server", "cheater", "watcher", "standby", "gateway"):
            m.start([node])
            m.ready([node])
        self.pest = Challenger(self.c, "pest", "pest", self.servers, pests, **challengers)
        for i in range(accomplices):
            Challenger(self.c, f"accomplice-{i}", "accomplice", self.cheaters, 0.3 if accomplices == 1 else 1, **challengers)
        self.c.begin()
        self.readers = Readers(self.c)
        self.steady = self.c.buy_steadily(rate, **shape)
        self.settling = window + 2 * allowance + 12 * response + 60  # The longest that the last games may take.
        self.longest_pause = response + allowance / 8  # Four such pauses leave a watcher half of its allowance.
        sleep(2)

    def roles(self):
        """The leader, and the followers in a random order."""
        leader = self.m.leader()
        return leader, *self.r.sample(followers := [j for j in self.m.live(self.m.judges) if j is not leader], len(followers))

    def buy_some(self):
        count = len(self.c.receipts)
        until("purchases to go on", lambda: len(self.c.receipts) > count + 15, 60)

    def recover(self):
        """After every fault has ended, the judge must serve again by itself."""
        start = now()
        self.m.ready(self.m.judges)
        self.buy_some()
        self.note("recovery", start=start, end=now())

    def hold(self, seconds, *faults):
        """Applies the faults in order, and lifts them `seconds` later. A node may drain for 30 s after SIGTERM, and the other faults
        must not last that much longer. So one that has not ended in half a second is kept down by itself, for `seconds` from its end."""
        def hold_alone(fault, applying):
            applying.result()
            sleep(seconds)
            fault.__exit__(None, None, None)

        alone = {}
        with ThreadPoolExecutor(2 * len(faults) + 1) as pool:
            with contextlib.ExitStack() as stack:
                for fault in faults:
                    if not getattr(fault, "may_drain", False):
                        stack.enter_context(fault)
                    elif wait([applying := pool.submit(fault.__enter__)], 0.5).done:
                        applying.result()
                        stack.push(fault)
                    else:
                        alone[fault] = pool.submit(hold_alone, fault, applying)
                sleep(seconds)
            # The others have no longer to recover because a party is still draining.
            draining = [node for fault in alone for node in fault.nodes]
            if draining and not any(node in self.m.judges for node in draining):
                start = now()
                self.m.ready(self.m.judges)
                if all(any(node not in draining for node in needed) for needed in (self.gateways, self.servers)):
                    self.buy_some()
                self.note("recovery", start=start, end=now())
        for held in alone.values():
            held.result()
        self.recover()

    def in_game(self):
        """Returns as the watchers start on a heap of lies. If the host buys slowly, they wake before the heap is whole."""
        with ThreadPoolExecutor(1) as pool:
            with self.m.paused(self.watchers):
                heap = pool.submit(self.c.buy_at_once, 60, **{"from": [self.cheaters[0].name], "words": 100, "tokens": 100})
                wait([heap], self.longest_pause)
            heap.result()
        sleep(self.r.uniform(0.05, 0.4))

    def bond_flooders(self, count):
        """The secrets of so many new keys, each with the least stake."""
        seeds = [self.r.randbytes(32).hex() for _ in range(count)]

        def bond(i):
            signer = wire.Signer(bytes.fromhex(seeds[i]))
            self.m.account(f"flooder-{i}", "flooder", signer.public.hex())
            batch = signer.batch(self.pest.cluster, [wire.act("stake", 100_000)])
            until("a stake", lambda: Judge(self.m).line().submit(batch, 10)["outcomes"])
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(bond, range(count)))
        return seeds

    def pad_log(self):
        """Bonded keys put some 600 KB a second in the log. Setting the result ends that."""
        over, junk = threading.Event(), wire.act("prove", 1 << 60, 0, 3000)

        def pad(signer):
            judge, batch = Judge(self.m), signer.batch(self.pest.cluster, [wire.act("stake", 100_001), *[junk] * 10])
            while not over.wait(0.2):
                try:
                    judge.line().submit(batch, 2)
                except OSError:
                    judge.move_on()
        for seed in self.bond_flooders(4):
            self.c.spawn(pad, wire.Signer(bytes.fromhex(seed)))
        return over

    def wake(self, old):
        """A process that has been replaced is running again. It is read at like any replica, and must not say that it is ready."""
        self.c.spawn(self.c.read_answers, old.replica, old)
        sleep(4)
        self.note("zombie", ready=get(old.http, "/readyz")[0] == 200)

    def stand_by(self, seconds, gateway, server):
        """Buys from this server at this gateway, one purchase at a time, and does not retry."""
        end = now() + seconds
        while now() < end:
            purchase = self.c.next_purchase({"from": [server.name], "audited": 0, "habits": ["patient"]})
            self.note("purchase", **purchase)
            self.note("bystander", **self.c.attempt(purchase, gateway, "patient", self.r))
            self.c.flying.discard(purchase["n"])
            sleep(0.5)


@scenario(cheaters=7, rate=40)
def calm(s):
    """No fault. Every kind of lie and of play."""
    sleep(20)


@scenario()
def replicas(s):
    """Each fault on leaders and followers, and on all five at once."""
    m = s.m
    m.save_disks(m.judges)
    s.hold(10, m.paused(s.roles()[:1], serves=True))
    s.hold(10, m.paused(s.roles()[1:3], serves=True))
    s.hold(1, m.down(s.roles()[:1]))
    s.hold(1, m.down(s.roles()[:1], "term"))
    s.hold(1, m.down(s.roles()[:2], "wipe"))
    s.hold(1, m.down(s.roles()[:2], "old"))
    s.hold(10, m.paused(m.judges, stall=True))
    s.hold(5, m.paused((three := s.roles())[2:], stall=True, minority=three[:2]))
    s.hold(4, m.down(m.judges, stall=True))
    s.hold(2, m.down(m.judges, "term", stall=True))
    for _ in range(3):
        m.cli("operator", "hand-over", must=False)
        s.recover()


@scenario()
def amnesia(s):
    """The newest entries are on three disks. One or two of those forget them, and meet the two replicas that never had them."""
    m = s.m
    for forgetful, how, power_cut in (1, "old", False), (2, "wipe", False), (2, "old", True), (1, "wipe", True), (2, "old", False):
        m.save_disks(m.judges)
        leader, a, b, *behind = s.roles()
        ahead = s.r.sample([leader, a, b], 3)
        lost, whole = ahead[:forgetful], ahead[forgetful:]
        with contextlib.ExitStack() as away:
            with m.cut(behind, minority=behind):
                sleep(1)
                s.buy_some()
                away.enter_context(m.down(whole) if power_cut else m.cut(whole))
                with m.down(lost, how), m.down(behind) if power_cut else contextlib.nullcontext():
                    sleep(0.3)
            with m.fault("trap", lost + behind, stall=True, minority=lost + behind):
                sleep(6)
        s.recover()


@scenario(judge_flags=("--log-retention-mib", 1), rate=40)
def rolling(s):
    """Every disk is wiped or put back in turn, two at a time, as soon as the last two say that they are ready. Some are killed again as they catch up."""
    m, end = s.m, now() + 45
    m.save_disks(m.judges)
    while now() < end:
        pair = s.r.sample(s.roles()[:s.r.choice([2, 5])], 2)
        for how in [s.r.choice(["wipe", "old"])] + s.r.choices(["kill", "wipe", "old"], k=s.r.choice([0, 0, 1, 3])):
            with m.down(pair, how):
                pass
            sleep(s.r.uniform(0.05, 0.6))
        m.ready(pair)
        if s.r.random() < 0.2:
            m.cli("operator", "hashes", must=False, timeout=5)
            m.save_disks(s.r.sample(m.judges, 2))
    s.recover()


@scenario(allowance=1, window=15, pests=0.5, plays=["prompt", "last_moment"], judge_flags=("--log-retention-mib", 1))
def nemesis(s):
    """Replicas and their links fail independently, with no pause for recovery, under a busy operator. Two may lose their disks. Parties have next to no allowance."""
    m, end = s.m, now() + 60
    m.save_disks(m.judges)
    forgetful = s.r.sample(m.judges, 2)

    def torment(judge, r):
        while (sleep(r.uniform(1, 12)) or now()) < end:
            how = r.choice(["pause", "throttle", "kill", "term"] + ["wipe", "old"] * 2 * (judge in forgetful))
            with m.paused([judge]) if how == "pause" else m.throttled([judge], 0.03) if how == "throttle" else m.down([judge], how):
                sleep(r.choice([0, 0.2, 0.5, 1, 4]) + 4 * (how == "throttle"))

    def operate(r):
        while (sleep(r.uniform(0, 1)) or now()) < end:
            command = r.choice([["hashes"]] * 3 + [["hand-over"], ["prune", "--older-than", "10s"], ["backup", m.dir / f"old/{now()}.backup"]])
            m.cli("operator", *command, timeout=3, must=False)

    threads = [s.c.spawn(torment, judge, random.Random(s.r.random())) for judge in m.judges] + [s.c.spawn(operate, random.Random(s.r.random()))]
    while now() < end:
        order, count = s.r.sample(m.judges, 5), s.r.choice([1, 2])
        with m.cut(order[:count], order[count:s.r.choice([3, 4, 5, 5])], s.r.choice(["both", "both", "calls", "packets"])):
            sleep(s.r.choice([0.3, 1, 2, 6]))
        sleep(s.r.uniform(0, 2))
    for thread in threads:
        thread.join()
    s.recover()


@scenario()
def lose_two(s):
    """The leader and a follower are lost for good among open games. The other three then have faults of their own."""
    m = s.m
    s.in_game()
    m.lose(s.roles()[:2])
    s.hold(8, m.fault("two-lost", [], serves=True))
    s.hold(10, m.paused(s.roles()[:1], stall=True))
    s.hold(6, m.cut(s.roles()[1:2], stall=True))
    s.hold(1, m.down([s.servers[0], s.watchers[0], s.gateways[0], s.mirror], "wipe"))
    third = s.roles()[s.r.randrange(3)]
    with m.down([third], stall=True):
        sleep(1)
    with m.fault("unvouched", [third], stall=True, minority=[third]):
        sleep(5)
    m.cli("operator", "vouch", third.replica)
    s.recover()


@scenario(judge_flags=("--log-retention-mib", 1))
def replace(s):
    """All five replicas move to new hosts, by the guide. Two were lost, and one of those comes back. No party is told."""
    m = s.m
    gone = s.roles()[:2]
    m.lose(gone)
    sleep(3)
    for old in gone:
        m.replace(old)
    m.cli("operator", "wait", timeout=90)
    m.start(gone[:1])
    s.recover()
    for old in [j for j in m.judges if j in m.of("judge")[:5]]:
        s.in_game()
        with m.fault("term", [old]):
            m.terminate([old])
        m.replace(old)
        old.is_lost = True
        m.cli("operator", "wait", timeout=90)
        s.hold(2)
    s.hold(1, m.down([s.servers[0], s.watchers[0], s.gateways[0], s.mirror]))
    s.note("zombie", ready=get(gone[0].http, "/readyz")[0] == 200)


@scenario(watchers=1)
def partitions(s):
    """Minorities with the leader in them, parties that are caught on that side, and splits with no majority."""
    m, watcher = s.m, s.watchers[0]
    s.hold(8, m.cut(alone := s.roles()[:1], serves=True, minority=alone))
    s.hold(8, m.cut(alone := s.roles()[:1], [j for j in m.judges if j not in alone], serves=True, minority=alone))
    leader, follower, *rest = s.roles()
    s.in_game()
    s.hold(12, m.cut([leader, follower, watcher, s.servers[0], s.gateways[0]], serves=True, minority=[leader, follower]))
    a, b, c, d, e = s.roles()
    s.hold(8, m.cut([a, b], [c, d, e]), m.cut([c, d], [e], stall=True, minority=m.judges))
    a, b, c, d, e = s.roles()
    s.hold(8, m.cut([a, b], [d, e], serves=True))
    for _ in range(6):
        with m.cut(s.roles()[:s.r.choice([1, 2])]):
            sleep(s.r.uniform(0.2, 1.2))
        sleep(s.r.uniform(0, 0.6))
    s.recover()


@scenario(watchers=1, window=15, allowance=10)
def minority(s):
    """Parties have lines to a minority, and can reach the majority too. That lasts longer than their windows and allowances."""
    m, parties = s.m, s.servers + s.watchers + s.gateways
    for count in 2, 1:
        roles = s.roles()
        small, rest = roles[:count], roles[count:]
        with contextlib.ExitStack() as lasting:
            with m.cut(parties, rest, leaves_a_way=True):
                sleep(4)
                lasting.enter_context(m.cut(small, rest, serves=True, minority=small))
            sleep(20)
        s.recover()


@scenario(watchers=1, window=15, allowance=10)
def one_way(s):
    """One-way cuts, which last longer than windows and allowances. Every party can still reach a replica that can reach the leader."""
    m, parties = s.m, s.servers + s.watchers + s.gateways
    leader, *followers = s.roles()
    s.hold(8, m.cut([leader], followers, "calls", serves=True))
    leader, *followers = s.roles()
    s.hold(18, m.cut(followers, [leader], "calls", serves=True))
    leader, a, b, c, d = s.roles()
    s.hold(18, m.cut([a, b], [leader], "calls", serves=True), m.cut(parties, [leader, c], leaves_a_way=True))
    leader, a, b, c, d = s.roles()
    s.hold(18, m.cut([leader, a, b, c], parties, "packets", serves=True))
    leader, *followers = s.roles()
    s.hold(8, m.cut(followers, [leader], "packets", serves=True))


BRIEF = {"watchers": 1, "window": 15, "allowance": 10, "pests": 0.5, "plays": ["prompt", "scatter"]}


@scenario(**BRIEF)
def deaf_leader(s):
    """Nobody can open or use a connection to the leader, as behind a wrong firewall rule. The connections that it opens itself still work."""
    s.in_game()
    for server in s.servers:
        s.pest.besiege(server)
    sleep(0.3)
    s.hold(25, s.m.deafened(s.m.leader()))


@scenario(**BRIEF)
def narrow_in(s):
    """Large packets on their way to the leader are lost, as on a path with a wrong MTU."""
    m, leader = s.m, s.m.leader()
    s.c.buy_steadily(3, words=300)
    sleep(3)
    s.hold(35, m.cut([node for node in m.nodes.values() if node is not leader], [leader], "large", leaves_a_way=True))


@scenario(**BRIEF)
def narrow_out(s):
    """Large packets from the leader are lost. The other four replicas are whole."""
    s.c.buy_steadily(3, words=300).wait(1)
    s.hold(20, s.m.cut(s.roles()[:1], way="large", serves=True))


@scenario(**{**BRIEF, "servers": 3})
def narrow_links(s):
    """Large packets are lost on some links only, and single connections go dead. Every party has a sound way to the leader."""
    m, parties = s.m, s.servers + s.watchers + s.gateways
    s.c.buy_steadily(3, words=300)
    leader, a, b, c, d = s.roles()
    s.hold(8, m.strand([(node, judge, port) for node in parties for judge in m.judges for port, _ in m.connections(node, judge)]))
    s.hold(8, m.strand([(node, leader, port) for node in (a, b, c, d) for port, _ in m.connections(node, leader)[-1:]], serves=True))
    leader, a, b, c, d = s.roles()
    s.hold(10, m.cut([leader, a, b, c], parties, "large", serves=True))
    leader, a, b, c, d = s.roles()
    s.hold(20, m.cut([a, b], [leader], "large", serves=True), m.cut(parties, [leader], leaves_a_way=True))
    leader, a, b, c, d = s.roles()
    s.hold(20, m.cut(parties, [leader, a, b, c], "large", serves=True, leaves_a_way=True))


@scenario(**{**BRIEF, "pests": 0.2})
def rot(s):
    """A server and the only watcher come back to files that are empty, cut short, or one bit out. Their disks are only caches."""
    m, nodes = s.m, [s.servers[0], *s.watchers]
    for spoil in lambda data: b"", lambda data: data[:len(data) // 2], lambda data: bytes([data[0] | data[0] + 1 & 255]) + data[1:]:
        sleep(6)
        with m.paused(m.judges, stall=True):
            sleep(1)
            with m.down(nodes):
                for path in (path for node in nodes for path in node.data.rglob("*") if path.is_file() and path.stat().st_size):
                    path.write_bytes(spoil(path.read_bytes()))
        s.recover()
    sleep(10)


@scenario(watchers=1, window=40, allowance=5, accomplices=5, via_mirror=True, rate=15, plays=["prompt", "scatter"], judge_flags=("--log-retention-mib", 1))
def crowd(s):
    """Five accomplices challenge every lie ahead of the only watcher, and throw their games, while it and the replicas are restarted."""
    m = s.m
    m.save_disks(m.judges + s.watchers)
    for how in "kill", "wipe", "old", "wipe":
        s.in_game()
        m.cli("operator", "hashes", must=False)
        s.hold(0.5, m.down(s.roles()[1:3], how))
        s.hold(0.5, m.down(s.roles()[3:], how))
        s.hold(0, m.down(s.watchers, how), m.down(s.roles()[:1]))
        sleep(3)
    s.hold(1, m.down(m.judges, stall=True))


@scenario(window=10, allowance=10, pests=1, plays=["prompt", "scatter"])
def relapse(s):
    """A server is away twice for nearly its allowance, which it has for each answer. No answer lives through both."""
    m, server = s.m, s.servers[0]
    for fault in s.r.sample([m.cut, m.paused, m.down], 2):
        sleep(5)
        s.hold(9, fault([server]))
        first = len(s.c.claims)
        until("older answers to settle", lambda: not any(no < first and s.c.claims[no]["server"] == server.key for no in s.c.unsettled.copy()))


@scenario(pests=0.5)
def servers(s):
    """Each fault on servers and cheaters, while their answers are challenged."""
    m, (first, second) = s.m, s.servers
    m.save_disks(s.servers + s.cheaters)
    long_ones = s.c.buy_steadily(4, tokens=1200, streamed=0.8, **{"from": [first.name, second.name]})
    for how in "kill", "wipe", "term", "old", "kill", "old":
        s.pest.besiege(first)
        sleep(s.r.uniform(0.2, 1))
        s.hold(s.r.uniform(0, 1), m.down([first, s.r.choice(s.cheaters)], how))
        m.ready([first])
        m.save_disks([first])
    long_ones.set()
    s.pest.besiege(second)
    s.hold(10, m.paused([second, s.cheaters[0]]))
    s.hold(6, m.cut([second], s.gateways))
    for how in "kill", "wipe":
        # Claims are in flight, and the judge cannot take them.
        with m.paused(m.judges, stall=True):
            sleep(2)
            with m.down([first], how):
                sleep(0.5)
            sleep(2)
        s.recover()
    s.hold(10, m.down([first], "wipe"))


@scenario(watchers=1, audits=0.2, pests=0.05)
def watchers(s):
    """The only watcher, which is also the only auditor, has each fault in mid-game."""
    m = s.m
    m.save_disks(s.watchers)
    s.in_game()
    s.hold(10, m.paused(s.watchers))
    sleep(3)
    for how in "kill", "wipe", "term", "old", "kill", "term", "kill":
        s.in_game()
        s.hold(s.r.uniform(0, 0.5), m.down(s.watchers, how))
        m.ready(s.watchers)
    for how in "kill", "term":
        # It finds lies while it cannot challenge them, and is restarted before it has.
        with m.paused(s.watchers):
            s.c.buy_at_once(60, **{"from": [s.cheaters[0].name], "words": 300, "tokens": 200})
        sleep(0.15)
        with m.paused(m.judges, stall=True):
            sleep(3)
            with m.down(s.watchers, how):
                pass
        s.recover()
        m.ready(s.watchers)


@scenario(rate=50, shape={"audited": 0.3, "habits": ["patient"] * 2 + ["impatient", "hangs-up", "leaves", "repeats", "twice-at-once"]})
def gateways(s):
    """Each fault on gateways, with buyers who hang up and retry, also while claims wait for the judge."""
    m = s.m
    for how in "kill", "term", "wipe", "kill", "kill":
        s.hold(s.r.uniform(0, 1), m.down([s.r.choice(s.gateways)], how))
    s.hold(10, m.paused(s.gateways[:1]))
    s.hold(6, m.cut(s.gateways[1:], m.judges))
    s.hold(6, m.cut(s.gateways[:1], s.servers[:1]))
    s.hold(12, m.paused(m.judges, stall=True))
    for how in "kill", "wipe":
        with m.paused(s.servers):
            sleep(1.5)
            with m.down(s.gateways, how):
                pass
            sleep(1.5)
        s.recover()
    with m.paused(m.judges, stall=True):
        sleep(2)
        with m.down(s.gateways):
            pass
        sleep(2)
    s.recover()


@scenario(rate=8, pests=0, shape={"calls": 3, "audited": 0, "from": ["server-0", "server-1"], "habits": ["patient", "impatient", "hangs-up"]})
def like_calls(s):
    """The faults of `gateways`, while each sampled request is made by three calls at once, with no key."""
    gateways(s)


@scenario(rate=15, window=15, pests=0.5, plays=["prompt", "scatter"])
def early_ends(s):
    """Buyers close long streams, which are then claimed short and challenged, while servers, gateways and the leader fail."""
    m = s.m
    s.c.buy_steadily(6, words=10, tokens=1200, streamed=1, habits=["hangs-up", "hangs-up", "leaves"])
    sleep(8)
    for how in "kill", "wipe":
        s.hold(0.5, m.down(s.servers[:1], how))
        s.hold(0.5, m.down(s.gateways[:1]))
    s.hold(3, m.down(s.roles()[:1]))
    s.hold(4, m.paused(m.judges, stall=True))
    s.hold(4, m.cut(s.gateways[:1], s.servers))


@scenario(watchers=4, rate=10, window=40, allowance=30, plays=["prompt", "scatter"], pests=0)
def storm(s):
    """1,200 lies and 400 falsely challenged answers at once. The server is cut off, the leader is paused, and the cheater is cut off."""
    m, server, cheater = s.m, s.servers[0], s.cheaters[0]
    s.c.buy_at_once(400, **{"from": [server.name], "words": 30})
    with m.paused(s.watchers):
        s.c.buy_at_once(1200, **{"from": [cheater.name], "words": 30})
    s.pest.besiege(server)
    sleep(0.5)
    with m.cut([server]):
        with m.paused(s.roles()[:1], serves=True), m.cut([cheater, s.watchers[0]]):
            sleep(10)
        sleep(0.5)
        with m.down(s.roles()[:2], "wipe"):
            sleep(1)
        sleep(8)
    s.recover()


@scenario(watchers=1, window=45, pests=0.5)
def brink(s):
    """A server and the only watcher are cut off in mid-game for all but half a second of their allowance. So is another server, by a pause."""
    s.in_game()
    s.hold(ALLOWANCE - 0.5, s.m.cut(s.watchers), s.m.cut(s.servers[:1]), s.m.paused(s.servers[1:]))


@scenario(watchers=2, window=15, allowance=100, pests=0, plays=["prompt", "scatter"], rate=8)
def long_pauses(s):
    """Faults that outlast an order and the back-off of TCP: a server and a gateway are paused, a server and a watcher cut off, and two replicas too."""
    m = s.m
    s.c.buy_steadily(2, tokens=1200, streamed=0.8, **{"from": [server.name for server in s.servers]}).wait(3)
    s.in_game()
    s.hold(75, m.paused([s.servers[0], s.gateways[0]]), m.cut([s.watchers[0], s.mirror]), m.cut(s.roles()[:2], serves=True))
    s.hold(4, m.down(s.roles()[:2], serves=True))


@scenario(watchers=1, pests=0.3)
def slow_start(s):
    """Parties are throttled or paused just as they start and measure their speed. Afterwards they must do all their work."""
    m, parties = s.m, [s.servers[0], *s.watchers]
    for how in "throttle", "pause":
        with m.down(parties):
            pass
        sleep(s.r.uniform(0.02, 0.08))
        s.hold(6, m.throttled(parties, 0.03) if how == "throttle" else m.paused(parties))
        m.ready(parties)
        sleep(10)


@scenario(watchers=1, pests=0.5, allowance=30)
def throttled(s):
    """A besieged server, the only watcher, and then the replicas, get a fraction of a core. No party is stopped for its allowance in all."""
    m = s.m
    s.c.buy_at_once(150, **{"from": [s.servers[0].name], "words": 300, "tokens": 200})
    s.in_game()
    s.pest.besiege(s.servers[0])
    s.hold(25, m.throttled([s.servers[0], *s.watchers], 0.1))
    s.hold(10, m.throttled(s.roles()[:1], 0.1))
    s.hold(10, m.throttled(m.judges, 0.2))


@scenario(watchers=1, window=40, via_mirror=True, terms={"retention": "5s"}, judge_flags=("--log-retention-mib", 1), rate=30)
def mirror(s):
    """The only watcher reads from a mirror that has each fault, while tokens and games are pruned and replicas need snapshots."""
    m = s.m
    m.save_disks([s.mirror, *m.judges])
    with m.paused(m.judges, stall=True):
        sleep(1)
        m.save_disks(s.servers)  # With claims in flight, which are sent again at the end.
    for how in "kill", "wipe", "term", "old":
        s.hold(2, m.down([s.mirror], how))
        sleep(2)
    s.hold(10, m.paused([s.mirror]))
    s.hold(8, m.cut([s.mirror], m.judges))
    for how in "wipe", "old", "wipe":
        m.cli("operator", "prune", "--older-than", "8s")
        m.cli("operator", "hashes", must=False)
        s.hold(1, m.down([*s.roles()[:2], s.mirror], how))
        sleep(2)
    m.cli("operator", "prune", "--older-than", "8s")
    s.hold(0, m.down(s.servers, "old"))


@scenario(standby=True, pests=0.5, allowance=10)
def standby(s):
    """A besieged server is lost for good. Its standby is restarted, and loses the leader, while it defends."""
    m = s.m
    sleep(8)
    s.pest.besiege(s.servers[0])
    sleep(0.5)
    m.lose(s.servers[:1])
    s.hold(2, m.down([s.standby], "wipe"))
    sleep(9)
    s.hold(10, m.paused(s.roles()[:1], serves=True))
    s.hold(2, m.down(m.judges, stall=True))


@scenario(cheaters=3, watchers=3, allowance=30)
def chaos(s):
    """Faults drawn from the seed, on replicas and on parties at the same time."""
    m, r, end = s.m, s.r, now() + 60
    left = {node: 24 for node in m.of("server", "cheater", "watcher", "gateway", "mirror")}
    m.save_disks(list(m.nodes.values()))

    def any_fault(nodes, **expected):
        how = r.choice(["pause", "both", "calls", "packets", "kill", "term", "wipe", "old"])
        return m.paused(nodes) if how == "pause" else m.cut(nodes, way=how) if how in ("both", "calls", "packets") else m.down(nodes, how)
    while now() < end:
        seconds, roles = r.choice([0.2, 0.5, 1, 2, 4, 7]), s.roles()
        judges = r.choice([roles[:1], roles[:2], roles[1:3], None])
        faults = [any_fault(judges) if judges else r.choice([m.paused, m.down])(r.sample(roles, r.randint(3, 5)), stall=True)]
        for party in r.sample(list(left), 3):
            if left[party] > seconds + 2:
                left[party] -= seconds + 2
                faults.append(any_fault([party]))
        s.hold(seconds, *r.sample(faults, len(faults)))


@scenario(hosts={"names": True})
def same_name(s):
    """A replica's host hangs, and a new one takes its name. The old process wakes, and two peers still take it for the replica. Each side is then left alone."""
    m = s.m
    leader, other, old, *stale = s.roles()
    with m.paused([old]):
        sleep(5)
        new = m.replace_by_name(old, stale + [old])
        m.cli("operator", "wait", timeout=90)
    s.wake(old)
    s.in_game()
    past = stale + [old]
    with contextlib.ExitStack() as away:
        with m.cut(past, minority=past):
            sleep(1)
            s.buy_some()
            away.enter_context(m.paused([leader, other, new]))
        with m.fault("trap", past, stall=True, minority=past):
            sleep(8)
        with m.down([old]):
            m.cluster_file(old)
        with m.fault("trap", past, stall=True, minority=past):
            sleep(6)
    m.lose([old])
    m.point_names(m.nodes)
    s.recover()


@scenario()
def move_back(s):
    """A replica's host hangs, and it is moved. The move is taken back to the old process, which then meets only the two replicas that are behind."""
    m = s.m
    leader, holder, old, *behind = s.roles()
    with m.paused([old]):
        old.is_lost = True  # So it is not sent the new file.
        new = m.replace(old)
        m.cli("operator", "wait", timeout=90)
    s.wake(old)
    s.in_game()
    past = behind + [old]
    with contextlib.ExitStack() as away:
        with m.cut(past, minority=past):
            sleep(1)
            s.buy_some()
            away.enter_context(m.paused([leader, holder]))
            m.lose([new])
            m.cli("operator", "replace", old.replica, "--at", old.host)
            for other in leader, holder, *behind:
                m.cluster_file(other)
            m.judges[old.replica], old.is_lost = old, False
        with m.fault("trap", past, stall=True, minority=past):
            sleep(8)
        with m.down([old]):
            m.cluster_file(old)
        with m.fault("trap", past, stall=True, minority=past):
            sleep(6)
    s.recover()


@scenario(judge_flags=("--log-retention-mib", 1), rate=40, window=15, terms={"retention": "60s"})
def rotten_replicas(s):
    """One replica at a time comes back to a damaged disk. It may stop. If it serves, it is given the lead, and must have the state of the others."""
    m = s.m
    s.c.buy_at_once(600, words=300, tokens=4)
    for spoil in damage.KINDS:
        victim = s.roles()[1]
        # A snapshot and then checkpoints give its state files of every kind.
        s.hold(0, m.down([victim], "wipe"))
        for _ in range(3):
            s.buy_some()
            m.cli("operator", "hashes", must=False)
        with m.fault("rot", [victim]):
            with m.down([victim]):
                s.note("damage", node=victim.name, what=spoil(victim.data, s.r))
                victim.may_stop = True
            has_ended = lambda: victim.process.poll() is not None
            until(f"{victim.name} to stop or serve", lambda: has_ended() or get(victim.http, "/readyz")[0] == 200)
            if not has_ended():
                m.cli("operator", "hand-over", "--to", victim.replica, must=False)
                sleep(3)
                hashes = (m.cli("operator", "hashes", must=False) or {}).get("hashes")
                sleep(2)
                if not has_ended():
                    s.note("hashes", hashes=hashes)
            until("its end to be noted", lambda: victim.is_ending or not has_ended())
            with m.down([victim], "wipe"):
                victim.may_stop = False
        s.recover()


@scenario(**BRIEF, hosts={"hangs": True})
def hung_disk(s):
    """The disk of the follower that all parties use hangs as it begins a file of its log. Later the leader's hangs. Each outlasts windows and allowances."""
    m, parties = s.m, s.servers + s.watchers + s.gateways
    leader, victim, *rest = s.roles()
    with m.cut(parties, [leader, *rest], leaves_a_way=True):
        sleep(4)
    # Each of these orders has some 50 KB of tokens. Those lie beside the log, so refused proofs fill that.
    large = s.c.buy_steadily(12, schema={"type": "string", "maxLength": 280}, words=2, tokens=4, **{"from": [server.name for server in s.servers]})
    padding = s.pad_log()
    with m.hung(victim, "log", serves=True):
        large.set()
        padding.set()
        for server in s.servers:
            s.pest.besiege(server)
        sleep(30)
    s.recover()
    s.in_game()
    s.hold(20, m.hung(m.leader(), "any", serves=True))


@scenario(watchers=1, pests=0.5, window=40, plays=["prompt", "last_moment"], allowance=10)
def restore(s):
    """The judge is backed up among open games, goes on selling, loses all five disks and is restored. No party is told. The recorder looks away for what is undone."""
    m, parties, backup = s.m, s.servers + s.cheaters + s.watchers + s.gateways, s.m.dir / "old/judge.backup"
    sleep(5)
    s.steady.set()
    until("the purchases to end", lambda: not s.c.flying)
    s.c.buy_at_once(20, **{"from": [s.cheaters[1].name]})
    m.watching.clear()
    sleep(2)
    m.cli("operator", "backup", backup)
    end = now() + 20
    while now() < end:
        s.c.buy_unrecorded(5)
    sleep(1)
    with m.fault("restore", m.judges):
        m.kill(m.judges)
        for judge in m.judges:
            m.change_disk(judge, "wipe")
        shutil.rmtree(m.judges[0].data)
        m.cli("operator", "restore", backup, "--data", m.judges[0].data)
        m.start(m.judges)
        m.cli("operator", "wait", "--reopen", timeout=90)
    # Parties start again by themselves, which may cost them what a restart does.
    with m.fault("new-epoch", parties):
        m.watching.set()
        sleep(3)
    s.c.buy_steadily(25)
    for server in s.servers:
        s.pest.besiege(server)
    sleep(15)
    s.note("restore", mirror=get(s.mirror.http, "/v1/status")[1])
    s.hold(0, m.down([s.mirror], "wipe"))


@scenario(watchers=1, servers=3, window=15, allowance=8, pests=0.05, plays=["prompt", "scatter"], shape={"audited": 0.5})
def false_auditor(s, refunds=False):
    """One of two auditors challenges all that it is given, and refunds nobody. It loses its seat, and takes another."""
    auditor = Challenger(s.c, "auditor", "auditor", [], 0, refunds)
    s.m.cli("operator", "permit", auditor.key)
    for _ in range(2):
        with s.m.fault("false-auditor", []):
            auditor.wants_seat.append(1)
            until("the auditor to lose its seat", lambda judge=Judge(s.m), lost=auditor.seats: sleep(0.5) or judge.account(auditor.key)["record"]["seats_lost"] > lost)
        s.hold(2)


@scenario(**SCENARIOS["false-auditor"][1])
def refunding_auditor(s):
    """The same, but the false auditor refunds each answer and its audit."""
    SCENARIOS["false-auditor"][0](s, refunds=True)


@scenario(standby=True, pests=0, allowance=20, plays=["prompt", "scatter"])
def standby_restarts(s):
    """A besieged server is lost for good. Its standby is down for less than half an allowance, across the moment of the takeover."""
    sleep(8)
    s.m.lose(s.servers[:1])
    s.pest.besiege(s.servers[0])
    sleep(20.5)
    s.hold(8, s.m.down([s.standby]))


@scenario(**BRIEF, users=5)
def unfinished_calls(s):
    """Strangers hold large calls open at the leader, a follower and the mirror. A fifth user holds 1,100 uploads open at a gateway."""
    m, (leader, follower, *_) = s.m, s.roles()
    cluster = m.dir / "keys/cluster.toml"
    floods = [m.add_hostile("hold-calls", cluster, leader.replica, "Feed"), m.add_hostile("hold-calls", cluster, follower.replica, "Ask"),
              m.add_hostile("hold-calls", cluster, s.mirror.host, "Feed"), m.add_hostile("hold-uploads", s.gateways[0].host, "sk-user-4")]
    s.in_game()
    with m.attacked("flood", floods):
        sleep(3)
        s.pest.besiege(s.servers[0])
        s.stand_by(20, s.gateways[0], s.servers[1])
    for judge in m.judges:
        m.note_memory(judge, 1024)
    m.note_memory(s.mirror, 2048)
    s.recover()


@scenario(**BRIEF, hosts={"public": True})
def query_flood(s):
    """100 bonded keys keep five large queries open at each follower. A besieged server and the only watcher are wiped meanwhile, and must read all again."""
    m, seeds = s.m, [s.r.randbytes(32) for _ in range(100)]
    for i, signer in enumerate(map(wire.Signer, seeds)):
        m.account(f"flooder-{i}", "flooder", signer.public.hex())
        batch = signer.batch(s.pest.cluster, [wire.act("stake", 100_000)])
        until("a stake", lambda: Judge(m).line().submit(batch, 10)["outcomes"])
    s.c.buy_at_once(512, words=300, tokens=4, **{"from": [s.servers[1].name]})
    floods = [m.add_hostile("ask", m.dir / "keys/cluster.toml", judge.replica, *(seed.hex() for seed in seeds)) for judge in s.roles()[1:]]
    with m.attacked("flood", floods):
        sleep(8)
        s.pest.besiege(s.servers[0])
        with m.down([s.servers[0], *s.watchers], "wipe"):
            pass
        sleep(25)
    for judge in m.judges:
        m.note_memory(judge, 1024)
    s.recover()


@scenario(**BRIEF)
def narrow_all(s):
    """Large packets from everyone to all five replicas are lost, as behind one router with a wrong MTU. It is the judge's fault, and excuses no party."""
    m = s.m
    s.c.buy_steadily(3, words=300)
    s.in_game()
    for server in s.servers:
        s.pest.besiege(server)
    s.hold(25, m.cut([node for node in m.nodes.values() if node not in m.judges], m.judges, "large", leaves_a_way=True))


@scenario(watchers=1, cheaters=1, accomplices=0, window=15, plays=["silent"], audits=0, pests=0, rate=10,
          shape={"audited": 0, "from": ["server-0", "server-1"]}, stakes={"watcher": 200_000, "cheater": 190_000},
          flags={"watcher": ["--no-seat"], "cheater": ["--prompt-price", 1, "--output-price", 1]})
def decoys(s):
    """A cheater with less stake than the only watcher sells as many of 220 cheap lies as it can stake, and sits on their games for longer than a window.

    `tollgate cheater` gives nothing away, so these cost it far more than free ones would."""
    s.c.buy_at_once(220, threads=20, bare=True, **{"from": [s.cheaters[0].name]})
    sleep(10)
    s.recover()


@scenario(users=5, relayed=True, window=15, plays=["prompt", "scatter"])
def dripping_server(s):
    """A server that has sold well sends only a useless message every 5 s, and a fifth user orders from it 1,500 times and hangs up."""
    m, (dripper, honest) = s.m, s.servers
    sleep(5)
    m.kill([s.relay])
    relaying, s.relay.argv = s.relay.argv, ["drip", m.dir / f"keys/{dripper.name}.key"]
    with m.attacked("drip", [s.relay, m.add_hostile("abandon", s.gateways[0].host, "sk-user-4", dripper.name)]):
        s.stand_by(30, s.gateways[0], honest)
        # Its orders stand, and are not in the record. A restart keeps the gateway from placing them later.
        with m.down(s.gateways[:1]):
            pass
    s.relay.argv = relaying
    m.start([s.relay])
    s.recover()


@scenario(ALONE, hosts={"limits": True, "public": True}, servers=3, watchers=3, users=5, relayed=True, rate=10, window=30, allowance=30, plays=["prompt", "scatter"],
          shape={"from": ["server-1", "server-2"]})
def combined_attack(s):
    """Every flood at once for four minutes, beside trade, a storm and a siege. Each node has only the memory of its role."""
    m, (dripper, besieged, other), cluster = s.m, s.servers, s.m.dir / "keys/cluster.toml"
    seeds = s.bond_flooders(512 + 60)
    liar, misled = m.add_hostile("lying-upstream"), [m.add("mirror"), m.add("watcher")]
    for node, flag in zip(misled, ("--upstream", "--mirror")):
        node.argv += [flag, f"http://{liar.host}:8420"]
    leader, *followers = s.roles()
    crowds = [m.add_hostile("crowd", cluster, judge.replica) for judge in (leader, followers[0])]
    for node in crowds:
        node.argv.append(m.give_network(node))
    attacks = [liar, s.relay, *crowds, m.add_hostile("refused-acts", cluster), m.add_hostile("hold-calls", cluster, s.mirror.host, "Feed"),
               m.add_hostile("sit", cluster, leader.replica, *seeds[:512]), m.add_hostile("submit-nothing", cluster, leader.replica, *seeds[512:]),
               *(m.add_hostile("hold-calls", cluster, judge.replica, method) for judge, method in zip([leader, *followers], ["Feed", "Ask"] * 3)),
               *(m.add_hostile("ask", cluster, judge.replica, *seeds[:100]) for judge in followers),
               m.add_hostile("crumbs", cluster, followers[1].replica),
               m.add_hostile("hold-uploads", s.gateways[0].host, "sk-user-4"), m.add_hostile("large-bodies", s.gateways[1].host, "sk-user-4"),
               m.add_hostile("abandon", s.gateways[0].host, "sk-user-4", dripper.name)]

    s.c.buy_at_once(20, **{"from": [dripper.name]})
    s.c.buy_at_once(400, **{"from": [besieged.name], "words": 30})
    m.kill([s.relay])
    relaying, s.relay.argv = s.relay.argv, ["drip", m.dir / f"keys/{dripper.name}.key"]
    more = [s.c.buy_steadily(5, **{"from": [cheater.name for cheater in s.cheaters]}),
            s.c.buy_steadily(1, schema={"type": "string", "maxLength": 280}, words=2, tokens=4, **{"from": [other.name]})]
    with contextlib.ExitStack() as attacked:
        with m.paused(s.watchers):
            s.c.buy_at_once(1200, **{"from": [s.cheaters[0].name], "words": 30})
            attacked.enter_context(m.attacked("flood", attacks))
            m.start(misled)
            sleep(3)
        start = now()
        for _ in range(12):
            s.pest.besiege(besieged)
            sleep(20)
        s.note("long-attack", start=start, end=now(), **ROUND)
        # As in `dripping-server`, the abandoned orders must not be placed later.
        with m.down(s.gateways[:1]):
            pass
    for purchases in more:
        purchases.set()
    s.relay.argv = relaying
    m.start([s.relay])
    s.recover()


# The same with servers' caches that fill early, so no growth is excused. Only this one shows that a server's memory levels off.
ALONE["combined-attack-full-cache"] = ALONE["combined-attack"][0], {**ALONE["combined-attack"][1], "hosts": {"limits": True, "public": True, "cache_mib": 32}}


@scenario(ALONE, judge_flags=("--log-retention-mib", 1), rate=25, window=10, allowance=10, servers=1, cheaters=2, watchers=1, plays=["prompt", "scatter"])
def mirror_waits(s):
    """A mirror that needs a snapshot is cut off from three replicas for 15 s, and those are restarted in turn."""
    m, mirror = s.m, s.mirror
    with m.down([mirror]):
        for _ in range(3):
            s.c.buy_at_once(120, **{"from": ["server-0"], "words": 500, "tokens": 1})
            m.cli("operator", "hashes")
        sleep(2)
        m.cli("operator", "hashes")  # The next snapshot comes 10 s after this, which leaves time for the cut.
    until("the mirror to ask", lambda: "asking for a snapshot" in m.last_line(mirror), 20)
    three = s.roles()[:3]
    with m.cut([mirror], three):
        sleep(15)
        for judge in three:
            s.hold(0, m.down([judge]))
    needed = get(m.leader().http, "/v1/status")[1]["applied"]
    s.steady.set()
    until("the mirror to catch up", lambda: (get(mirror.http, "/v1/status")[1] or {}).get("verified", 0) >= needed, 45)


@scenario(LIMITS, watchers=1, window=15, allowance=10, pests=0.5)
def long_absence(s):
    """A server and the only watcher are cut off for longer than the window and the allowance."""
    s.in_game()
    s.hold(25, s.m.cut(s.watchers), s.m.cut(s.servers[:1]))


@scenario(LIMITS, window=15, allowance=10, pests=0.5)
def unreachable(s):
    """All five replicas are cut off from every party, and not from each other."""
    s.in_game()
    s.hold(25, s.m.cut(s.m.judges, serves_nobody=True))


@scenario(LIMITS, watchers=1, rate=5, allowance=10, pests=0)
def starved(s):
    """A besieged server gets a twentieth of its processor time until its games are over."""
    s.c.buy_at_once(150, threads=4, **{"from": [s.servers[0].name], "words": 700, "tokens": 64})
    with s.m.down(s.servers[:1]):
        pass
    s.m.ready(s.servers[:1])
    s.pest.besiege(s.servers[0])
    s.hold(60, s.m.throttled(s.servers[:1], 0.05))


@scenario(allowance=10, pests=0.5)
def blocked_drain(s):
    """A besieged server gets SIGTERM while a gateway's packets are lost. It must defend for as long as it drains, and then end."""
    server = s.servers[0]
    sleep(5)
    with s.m.cut(s.gateways[1:], way="packets"):
        s.pest.besiege(server)
        with s.m.down([server], "term"):
            pass
    s.recover()
