"""A market founded by the guides, with each node a process in a network namespace of its own, and the faults that can befall it.

This process is the router between them. A cut drops packets silently. The recorder itself can always reach every node.
"""
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

import wire

HERE = Path(__file__).resolve().parent
BINARY = str(Path(os.environ.get("TOLLGATE", HERE.parents[1] / "target/release/tollgate")).resolve())
CREDITS = 10**13
CACHE_MIB = 256
# The guides give a replica 1 GiB and a mirror 2. They name no figure for a party, whose budgets are shares of what it has.
MEMORY_MIB = {"judge": 1024, "mirror": 2048, "server": 1024, "cheater": 1024, "watcher": 1024, "standby": 1024, "gateway": 1024}
now = time.monotonic


class Stuck(Exception):
    """The market did not do, in ample time, something that a scenario waits for."""


def get(address, path, timeout=2, headers={}):
    """The status and the body, or (None, None)."""
    connection = http.client.HTTPConnection(*address, timeout=timeout)
    try:
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        body = response.read()
        return response.status, json.loads(body) if body.startswith(b"{") else body.decode(errors="replace")
    except (OSError, http.client.HTTPException):
        return None, None
    finally:
        connection.close()


def until(what, condition, seconds=90):
    limit = now() + seconds
    while not (value := condition()):
        if now() > limit:
            raise Stuck(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return value


def ip(*commands, inside=None):
    subprocess.run(["ip", *(["-n", inside] if inside else []), "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Node:
    def __init__(self, name, role, host, data):
        self.name, self.role, self.host, self.data = name, role, host, data
        self.http = host, 8412
        self.argv, self.key, self.process, self.is_ending, self.is_lost = [], None, None, False, False
        self.program = [BINARY]
        self.seated_from = 0.0  # A watcher's seat is read from then on. That is later if the operator has kept it out.
        self.may_stop = False  # Its disk has been damaged, so it is right to end unasked.


class Market:
    def __init__(self, directory, note):
        self.dir, self.note, self.nodes, self.judges, self.parties = directory, note, {}, [], {}
        self.rules, self.has_names, self.has_limits = 100, False, False
        self.watching = threading.Event()  # The recorded clients wait while this is clear.
        self.watching.set()
        for name in "logs", "data", "old", "keys":
            (directory / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        for setting, value in ("ip_forward", 1), ("conf/all/rp_filter", 0), ("conf/default/rp_filter", 0), ("tcp_tw_reuse", 1):
            Path("/proc/sys/net/ipv4", setting).write_text(str(value))
        ip("link set lo up", "rule add priority 50 ipproto icmp blackhole")

    # Founding

    def cli(self, *args, timeout=60, must=True):
        env = {**os.environ, "TOLLGATE_DIR": str(self.dir / "keys"), "TOLLGATE_CACHE": str(self.dir / "data/cache")}
        try:
            done = subprocess.run([BINARY, "--json", *map(str, args)], capture_output=True, text=True, timeout=timeout, env=env)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(args, 1, "", f"no end after {timeout} s")
        if done.returncode and must:
            raise Stuck(f"tollgate {' '.join(map(str, args))}: {done.stderr.strip()}")
        return None if done.returncode else json.loads(done.stdout or "{}")

    def host(self, name, role):
        n = len(self.nodes) + 1
        ip(f"netns add {name}", f"link add name v{n} type veth peer name eth0 netns {name}",
           f"addr add 10.77.{n}.1/24 dev v{n}", f"link set v{n} up", f"route add 10.77.{n}.2 dev v{n} table 7 mtu lock 1280")
        ip("link set lo up", f"addr add 10.77.{n}.2/24 dev eth0", "link set eth0 up", f"route add default via 10.77.{n}.1", inside=name)
        self.nodes[name] = Node(name, role, f"10.77.{n}.2", self.dir / "data" / name)
        self.nodes[name].data.mkdir()
        if self.has_names:
            self.give_hosts_file(self.nodes[name])
        if self.has_limits and role in MEMORY_MIB:
            self.give_limit(self.nodes[name])
        return self.nodes[name]

    def give_limit(self, node):
        """It reads its limit where a control group's would be, and `keep_limits` enforces that. The machine's own groups are left alone."""
        script = 'mount -t tmpfs none /sys/fs/cgroup && echo "$0" > /sys/fs/cgroup/memory.max && exec "$@"'
        node.program = ["unshare", "--mount", "sh", "-c", script, MEMORY_MIB[node.role] << 20, *node.program]

    def give_network(self, node):
        """Every address of a /16 becomes this host's."""
        network = f"10.{100 + list(self.nodes).index(node.name)}"
        ip(f"route add local {network}.0.0/16 dev lo", inside=node.name)
        ip(f"route add {network}.0.0/16 via {node.host}")
        return network

    def give_hosts_file(self, node):
        path = shutil.copy("/etc/hosts", self.dir / f"keys/{node.name}.hosts")
        node.program = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', path, *node.program]

    def point_names(self, names):
        """Writes where each replica now is in the hosts files of these nodes. The operator's is "operator"."""
        for name in names:
            (self.dir / f"keys/{name}.hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{j.host} replica{i}\n" for i, j in enumerate(self.judges)))

    def cluster_file(self, node):
        """Each node has a copy of its own, which nobody updates unless the operator's guide says so."""
        return shutil.copy(self.dir / "keys/cluster.toml", self.dir / f"keys/{node.name}.toml")

    def equip_judge(self, node, replica):
        node.replica = replica
        node.argv = ["judge", "--cluster", self.cluster_file(node), "--secrets", self.dir / f"keys/replica-{replica}.key",
                     "--data", node.data, "--time-checks", *self.judge_flags]

    def found(self, terms, judge_flags=(), names=False, hangs=False, limits=False, cache_mib=CACHE_MIB, model="tiny", public=False):
        """With `names`, the cluster file has host names, which each node resolves by itself. With `hangs`, the replicas' disks can hang.
        With `limits`, each node has only the memory of its role. With `public`, anyone may read every answer."""
        self.has_limits, self.cache_mib, self.model, self.is_public = limits, cache_mib, model, public
        self.retention_ms = 1000 * int(terms.get("retention", "3600s").removesuffix("s"))
        if limits:
            threading.Thread(target=self.keep_limits, daemon=True).start()
            threading.Thread(target=self.watch_caches, daemon=True).start()
        self.judges, self.judge_flags = [self.host(f"judge-{i}", "judge") for i in range(5)], judge_flags
        for judge in self.judges if hangs else []:
            self.prepare_hang(judge)
        if names:
            self.has_names = True
            self.point_names(["operator"])
            subprocess.run(["mount", "--bind", self.dir / "keys/operator.hosts", "/etc/hosts"], check=True)
            for judge in self.judges:
                self.give_hosts_file(judge)
        hosts = [f"replica{i}" if names else j.host for i, j in enumerate(self.judges)]
        self.cli("operator", "init", *["--public"] * public, *hosts, *(x for k, v in terms.items() for x in ("--" + k, v)))
        self.file = tomllib.loads((self.dir / "keys/cluster.toml").read_text())
        for i, judge in enumerate(self.judges):
            self.equip_judge(judge, i)
        self.start(self.judges)
        threading.Thread(target=self.watch_exits, daemon=True).start()
        self.cli("operator", "wait")
        self.cli("operator", "register", "--model", model)
        self.reader = wire.Signer(os.urandom(32))
        self.cli("operator", "admit", self.account("reader", "reader", self.reader.public.hex()))
        self.prove_cuts()

    def prove_cuts(self):
        a, b = self.judges[:2]

        def dials(source, target):
            return not subprocess.run(["nsenter", f"--net=/run/netns/{source.name}", "timeout", "0.5", "bash", "-c",
                                       f"exec 3<>/dev/tcp/{target.host}/8412"], stderr=subprocess.DEVNULL).returncode
        with self.dropping([f"from {a.host} to {b.host} ipproto tcp dport 8412"]):
            assert not dials(a, b) and until("a way round the cut", lambda: dials(b, a), 10), "this kernel does not make cuts"

    def operate(self, later: list | None, *args: object) -> None:
        """Runs a command of the operator's, or adds it to the steps for `later`. Such a step says whether it was taken."""
        if later is None:
            self.cli("operator", *args)
        else:
            later.append(lambda: self.cli("operator", *args, must=False) is not None)

    def account(self, name, role, key=None, later=None, **more):
        key = key or self.cli("key", "new", self.dir / f"keys/{name}.key")["key"]
        self.operate(later, "issue", key, "--total", CREDITS)
        self.parties[name] = {"key": key, "role": role, **more}
        return key

    def add(self, role, *flags, stake=None, later=None, **more):
        node = self.host(f"{role}-{len(self.of(role))}", role)
        node.seated_from = 0.0 if later is None else float("inf")
        node.argv = [role, "--cluster", self.cluster_file(node), "--http", f"{node.host}:8412", *flags]
        if role in ("server", "cheater", "watcher", "standby"):
            node.key = self.account(node.name, role, later=later, **more)
            node.argv += ["--key", self.dir / f"keys/{node.name}.key", "--threads", 2, "--cache-mib", self.cache_mib if role == "server" else CACHE_MIB]
        if role in ("server", "cheater"):
            node.argv += ["--name", node.name, "--listen", f"{node.host}:8420", "--stake", stake or CREDITS // 2]
        if role == "watcher":
            node.argv += ["--stake", stake] if stake else []
            self.operate(later, "permit", node.key)
        if role == "gateway":
            node.argv += ["--api-keys", self.dir / "keys/api-keys.json", "--listen", f"{node.host}:8400", "--allow-network", "10.0.0.0/8"]
            node.argv += ["--data", self.dir / "books" / node.name]  # As under `up`, they are apart from the disk that is wiped.
        node.argv += ["--relay", f"{node.host}:8470"] if role == "mirror" else ["--model", self.model]
        node.argv += [] if role in ("gateway", "standby") else ["--data", node.data]
        return node

    def add_hostile(self, *args):
        """A program of hostile.py, on a host of its own."""
        node = self.host(f"hostile-{len(self.of('hostile'))}", "hostile")
        node.program, node.argv = [sys.executable, "-B", HERE / "hostile.py"], list(args)
        return node

    def add_users(self, count):
        for i in range(count):
            self.account(f"user-{i}", "user")
        path = self.dir / "keys/api-keys.json"
        path.write_text(json.dumps({f"sk-user-{i}": str(self.dir / f"keys/user-{i}.key") for i in range(count)}))
        path.chmod(0o600)

    # Looking

    def of(self, *roles):
        # A copy, since the scenario's thread may add a host meanwhile.
        return [node for node in list(self.nodes.values()) if node.role in roles]

    def live(self, nodes):
        return [node for node in nodes if not node.is_lost]

    def leader(self):
        def find():
            states = [(state["term"], judge.replica) for judge in self.live(self.judges)
                      for status, state in [get(judge.http, "/v1/status", 0.5)] if status == 200 and state["role"] == "leader"]
            return states and self.judges[max(states)[1]]
        return until("a leader", find)

    def last_line(self, node):
        return (self.dir / f"logs/{node.name}.log").read_text(errors="replace").splitlines()[-1]

    def note_memory(self, node, limit_mib):
        status = Path(f"/proc/{node.process.pid}/status").read_text()
        self.note("memory", node=node.name, peak_mib=int(status.split("VmHWM:")[1].split()[0]) >> 10, limit_mib=limit_mib)

    def keep_limits(self):
        """Notes what each node holds, and kills one that has ever held more than its limit, as the kernel would have."""
        while not time.sleep(1):
            for node in self.of(*MEMORY_MIB):
                with contextlib.suppress(AttributeError, IndexError, OSError):  # It is not running.
                    status = Path(f"/proc/{node.process.pid}/status").read_text()
                    mib, peak = (int(status.split(name)[1].split()[0]) >> 10 for name in ("VmRSS:", "VmHWM:"))
                    self.note("resident", node=node.name, at=now(), mib=mib, peak_mib=peak, limit_mib=MEMORY_MIB[node.role])
                    if peak > MEMORY_MIB[node.role]:
                        node.process.kill()

    def watch_caches(self):
        """Notes what each server says that its cache of runs holds. That fills for as long as no window closes."""
        while not time.sleep(1):
            for node in self.of("server"):
                for line in (get(node.http, "/metrics")[1] or "").splitlines():
                    if line.startswith("tollgate_cached_bytes "):
                        self.note("cache", node=node.name, at=now(), mib=float(line.split()[1]) / 2**20, limit_mib=self.cache_mib,
                                  may_grow=self.cache_mib == CACHE_MIB)

    def ready(self, nodes):
        for node in self.live(nodes):
            until(f"{node.name} to be ready", lambda: get(node.http, "/readyz")[0] == 200)

    # Processes and disks

    def start(self, nodes):
        for node in nodes:
            with open(self.dir / f"logs/{node.name}.log", "a") as log:
                print(f"--- started at {now():.3f}", file=log, flush=True)
                # The cache holds relocations, so it is part of the disk that is wiped.
                cache = node.data.with_name(node.name + ".cache")
                node.process = subprocess.Popen(["nsenter", f"--net=/run/netns/{node.name}", *map(str, node.program + node.argv)],
                                                stdout=log, stderr=log, start_new_session=True, env={**os.environ, "TOLLGATE_CACHE": str(cache), "XDG_STATE_HOME": str(self.dir / "data/state")})
            node.is_ending = False
            self.note("start", node=node.name, at=now())

    def watch_exits(self):
        while True:
            for node in list(self.nodes.values()):
                if (process := node.process) and process.poll() is not None and not node.is_ending and process is node.process:
                    node.is_ending = True
                    if node.may_stop:
                        self.note("stop", node=node.name, at=now(), code=process.returncode, said=self.last_line(node))
                    else:
                        self.note("exit", node=node.name, at=now(), code=process.returncode, asked=False)
            time.sleep(0.1)

    def send(self, nodes, number):
        for node in nodes:
            node.process.send_signal(number)

    def kill(self, nodes):
        for node in nodes:
            node.is_ending = True
        self.send(nodes, signal.SIGKILL)
        for node in nodes:
            node.process.wait()

    def terminate(self, nodes):
        asked, nodes = now(), [node for node in nodes if not node.is_ending]
        for node in nodes:
            node.is_ending = True
        self.send(nodes, signal.SIGTERM)
        for node in nodes:
            with contextlib.suppress(subprocess.TimeoutExpired):
                node.process.wait(40)
            self.note("exit", node=node.name, at=now(), code=node.process.poll(), asked=True, took=now() - asked)
        self.kill(nodes)

    def freeze(self, nodes):
        self.send(nodes, signal.SIGSTOP)

        def is_frozen(node):
            with contextlib.suppress(OSError):
                return all(stat.read_text().rsplit(") ", 1)[1][0] in "TZ" for stat in Path(f"/proc/{node.process.pid}/task").glob("*/stat"))
        until("a pause", lambda: all(map(is_frozen, nodes)))

    def save_disks(self, nodes):
        """Keeps what a power cut would leave now, for a later `old` restart."""
        for node in nodes:
            with self.paused([node], what="copy"):
                shutil.rmtree(self.dir / "old" / node.name, ignore_errors=True)
                subprocess.run(["cp", "-a", "--sparse=always", node.data, self.dir / "old" / node.name], check=True)

    def change_disk(self, node, how):
        if how in ("wipe", "old"):
            shutil.rmtree(node.data)
            shutil.rmtree(node.data.with_name(node.name + ".cache"), ignore_errors=True)
        if how == "wipe":
            node.data.mkdir()
        if how == "old":
            subprocess.run(["cp", "-a", "--sparse=always", self.dir / "old" / node.name, node.data], check=True)
            # By this file a replica would know its disk for a copy. An image of a disk gives no such sign, and is the harder case.
            for mark in node.data.glob("born-*"):
                mark.unlink()

    # Faults. Each is noted with the span in which it was surely in force (`start` to `end`), and the wider one in
    # which it may have been (`begun` to `lifted`). What a scenario expects meanwhile goes with it:
    #   stall     no quorum can be had, so nothing is acknowledged and log time stands still
    #   serves_nobody  there is a quorum, but no party can reach it, so log time stands still
    #   serves    a whole quorum is left, so log time goes on
    #   minority  these replicas have no way to a quorum, so they answer no read
    #   leaves_a_way  the parties that it hits can still reach a replica that can reach the leader, so it is no excuse for them

    @contextlib.contextmanager
    def fault(self, what, nodes, apply=lambda: None, lift=lambda: None, minority=(), **expected):
        begun = now()
        apply()
        start = now()
        try:
            yield
        finally:
            end = now()
            lift()
            self.note("fault", what=what, on=[n.name for n in nodes], begun=begun, start=start, end=end, lifted=now(),
                      minority=[n.name for n in minority], **expected)

    def paused(self, nodes, what="pause", **expected):
        return self.fault(what, nodes, lambda: self.freeze(nodes), lambda: self.send(nodes, signal.SIGCONT), **expected)

    def down(self, nodes, how="kill", **expected):
        """`how` is kill, term, wipe or old."""
        def lift():
            for node in nodes:
                self.change_disk(node, how)
            self.start(nodes)
        fault = self.fault(how, nodes, lambda: (self.terminate if how == "term" else self.kill)(nodes), lift, **expected)
        fault.may_drain, fault.nodes = how == "term", nodes
        return fault

    def lose(self, nodes):
        with self.fault("lose", nodes, lambda: self.kill(nodes)):
            for node in nodes:
                node.is_lost = True

    def prepare_hang(self, judge):
        """Gives it hang.c, and the two cores of the operator's guide."""
        library, cores = self.dir / "keys/hang.so", sorted(os.sched_getaffinity(0))
        if not library.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, HERE / "hang.c"], check=True)
        pair = ",".join(str(cores[(2 * list(self.nodes).index(judge.name) + i) % len(cores)]) for i in (0, 1))
        judge.program = ["taskset", "-c", pair, "env", f"LD_PRELOAD={library}", f"HANG={self.dir}/keys/{judge.name}.hang", BINARY]

    def hung(self, judge, at, only="", **expected):
        """No flush of this replica's returns, from the next one (`any`), or from that of its `log` directory or of a `segment`.
        With `only`, the flushes of files whose paths lack that text go on."""
        armed, hung = self.dir / f"keys/{judge.name}.hang.{at}", self.dir / f"keys/{judge.name}.hang"
        draft = armed.with_suffix(".draft")
        return self.fault("hang", [judge], lambda: (draft.write_text(only), draft.rename(armed), until(f"the disk of {judge.name} to hang", hung.exists)), hung.unlink, **expected)

    @contextlib.contextmanager
    def attacked(self, what, nodes):
        """These programs of hostile.py run meanwhile. Each must say at the end that it has reached its target."""
        with self.fault(what, nodes, lambda: self.start(nodes), lambda: self.kill(nodes)):
            yield
        for node in nodes:
            self.note("attack", node=node.name, said=(said := self.last_line(node)))
            # The run has failed, but it goes on to its end, so that verdicts and money are still checked.
            if not said.startswith("reached"):
                self.note("recorder-error", at=now(), trace=f"   {node.name} did not reach its target: {said}")

    def throttled(self, nodes, share):
        over = threading.Event()

        def cycle():
            while not over.wait(0.1 * share):
                self.send(nodes, signal.SIGSTOP)
                time.sleep(0.1 * (1 - share))
                self.send(nodes, signal.SIGCONT)
        thread = threading.Thread(target=cycle, daemon=True)
        return self.fault("throttle", nodes, thread.start, lambda: (over.set(), thread.join()), share=share)

    @contextlib.contextmanager
    def dropping(self, selectors, action="blackhole"):
        first, self.rules = self.rules, self.rules + len(selectors)
        ip(*(f"rule add priority {first + i} {selector} {action}" for i, selector in enumerate(selectors)))
        try:
            yield
        finally:
            ip(*(f"rule del priority {first + i}" for i in range(len(selectors))))

    def cut(self, these, those=None, way="both", **expected):
        """`way` is both; `packets`, which drops all that `these` send; `large`, which drops what they send in packets of over
        1,280 bytes; or `calls`, which drops only the connections that they open. Without `those`, it is from all other nodes."""
        those = [node for node in self.nodes.values() if node not in these] if those is None else those
        pairs = [(a, b) for a in these for b in those] + [(b, a) for a in these for b in those if way == "both"]
        rules = self.dropping([f"from {a.host} to {b.host}" + " ipproto tcp dport 8400-8499" * (way == "calls") for a, b in pairs],
                              "table 7" if way == "large" else "blackhole")
        return self.fault("cut" if way == "both" else f"cut-{way}", these, rules.__enter__, lambda: rules.__exit__(None, None, None),
                          others=[n.name for n in those], **expected)

    def deafened(self, node, **expected):
        """Drops all that anyone, the recorder included, sends to this replica's ports for parties and peers."""
        rules = self.dropping([f"to {node.host} ipproto tcp dport 8410-8411"])
        return self.fault("deafen", [node], rules.__enter__, lambda: rules.__exit__(None, None, None), **expected)

    def connections(self, source, target):
        """The local and remote ports of the connections that `source` has open to `target`, oldest socket first."""
        rows = [line.split() for line in Path(f"/proc/{source.process.pid}/net/tcp").read_text().splitlines()[1:]]
        host = socket.inet_aton(target.host)[::-1].hex().upper()
        return [(int(row[1][9:], 16), int(row[2][9:], 16)) for row in sorted(rows, key=lambda row: int(row[9]))
                if row[2][:8] == host and row[3] == "01" and int(row[2][9:], 16) < 9000]

    def strand(self, flows, **expected):
        """Drops all packets of these connections, each a (source, target, local port), as a firewall that has forgotten them does. New ones work."""
        rules = self.dropping([selector for a, b, port in flows for selector in (
            f"from {a.host} to {b.host} ipproto tcp sport {port}", f"from {b.host} to {a.host} ipproto tcp dport {port}")])
        return self.fault("strand", list(dict.fromkeys(a for a, _, _ in flows)), rules.__enter__, lambda: rules.__exit__(None, None, None),
                          flows=[[a.name, b.name, port] for a, b, port in flows], leaves_a_way=True, **expected)

    def replace_by_name(self, old, stale):
        """As `replace`, but the new host takes the old one's name. For the `stale` nodes, that name still leads to the old host."""
        new = self.host(f"judge-{len(self.of('judge'))}", "judge")
        with self.fault("replace", [old, new]):
            self.cli("operator", "replace", old.replica)
            self.equip_judge(new, old.replica)
            self.judges[old.replica] = new
            for other in self.judges:
                self.cluster_file(other)
            self.point_names(["operator", *(name for name, node in self.nodes.items() if node not in stale)])
            self.start([new])
        return new

    def replace(self, old):
        """The operator's guide, "Replace a replica", but for the wait."""
        new = self.host(f"judge-{len(self.of('judge'))}", "judge")
        with self.fault("replace", [old, new]):
            self.cli("operator", "replace", old.replica, "--at", new.host)
            for other in self.live(self.judges):
                self.cluster_file(other)
            self.equip_judge(new, old.replica)
            self.judges[old.replica] = new
            self.start([new])
        return new
