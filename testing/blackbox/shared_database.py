"""A scenario in which three gateways keep their books in one PostgreSQL, under TLS and behind nginx."""

import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import books
from judge_faults import QUICK_PLAYS
from market import HERE, Stuck, get, until
from scenarios import scenario

# Both servers refuse to run as root. `/run` is this scenario's own.
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
HOME = Path("/run/servers")
# Most purchases are one key's.
KEY_NAMES = ("bob",) * 6 + ("capped",) * 3 + ("ann",)


def program(name: str, *folders: Path) -> str:
    found = shutil.which(name) or next((str(it / name) for it in folders if (it / name).exists()), None)
    if not found:
        raise Stuck(f"{name} is not installed; run .ci/install")
    return found


def run(*command: object) -> None:
    subprocess.run([*AS_NOBODY, *map(str, command)], cwd=HOME, check=True, capture_output=True)


def add_database(s: Any) -> str:
    """Starts PostgreSQL on a host of its own, and gives its URL."""
    folders = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
    s.database = node = s.m.host("database", "database")
    (HOME / "password").write_text("secret")
    run(program("initdb", *folders), "-D", "data", "-U", "tollgate", "--pwfile", "password", "-E", "UTF8", "--locale=C")
    (HOME / "data/pg_hba.conf").write_text("hostssl all all all scram-sha-256\n")
    run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=books", "-keyout", "data/server.key",
        "-out", "data/server.crt", "-addext", f"subjectAltName=IP:{node.host}", "-addext", "basicConstraints=CA:FALSE")
    node.program = [*AS_NOBODY, program("postgres", *folders)]
    node.argv = ["-D", HOME / "data", "-h", node.host, "-k", HOME, "-c", "ssl=on"]
    s.m.start([node])
    probe = [program("pg_isready", *folders), "-q", "-h", node.host]
    until("the database", lambda: not subprocess.run(probe).returncode)
    return f"postgresql://tollgate:secret@{node.host}/postgres?sslrootcert={HOME}/data/server.crt"


def add_balancer(s: Any) -> None:
    """Starts nginx with the shipped settings. Every purchase then goes through it."""
    node = s.m.host("balancer", "balancer")
    site = (HERE.parents[1] / "deploy/nginx.conf").read_text()
    for number, gateway in enumerate(s.gateways, 1):
        site = site.replace(f"gateway-{number}", gateway.host)
    paths = "".join(f"{it}_temp_path {HOME}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    top = f"daemon off; master_process off; pid {HOME}/nginx.pid; events {{ worker_connections 4096; }}"
    log = f"log_format hops '$http_x_attempt|$upstream_addr|$upstream_bytes_received'; access_log {HOME}/hops hops;"
    (HOME / "nginx.conf").write_text(f"{top} http {{ {log} {paths}\n{site} }}")
    node.program = [*AS_NOBODY, program("nginx", Path("/usr/sbin"))]
    node.argv = ["-e", "stderr", "-c", HOME / "nginx.conf"]
    s.m.start([node])
    until("nginx", lambda: get((node.host, 8400), "/health")[0])
    s.c.balancer = node
    s.c.last_reads.append(lambda: read_hops(s))


def read_hops(s: Any) -> None:
    """Notes each gateway that nginx has sent an attempt to, and how many bytes it got back."""
    names = {f"{it.host}:8400": it.name for it in s.gateways}
    for line in (HOME / "hops").read_text().splitlines():
        tag, addresses, counts = line.split("|")
        for address, count in zip(addresses.split(", "), counts.split(", "), strict=False):
            if address in names:
                s.c.note("hop", tag=tag, gateway=names[address], bytes=int(count) if count.isdigit() else 0)


def equip(s: Any) -> None:
    HOME.mkdir()
    shutil.chown(HOME, 65534, 65534)
    s.gateways.append(s.m.add("gateway"))
    url = add_database(s)
    books.give_keys_and_a_webhook(s)
    for gateway in s.gateways:
        gateway.argv[gateway.argv.index("--data") + 1] = gateway.data
        gateway.argv += ["--database", url]
    add_balancer(s)


def database_down(s: Any, how: signal.Signals) -> Any:
    """SIGINT stops it cleanly. After SIGQUIT it has lost what it had not flushed, and recovers from its log."""

    def stop() -> None:
        s.database.is_ending = True
        s.database.process.send_signal(how)
        s.database.process.wait()

    return s.m.fault("database-down", [s.database], stop, lambda: s.m.start([s.database]))


@scenario(rate=30, equip=equip, pests=0.05, plays=QUICK_PLAYS, shape={"key_names": KEY_NAMES, "audited": 0.05})
def shared_database(s: Any) -> None:
    """Gateways are killed, paused and lost with their disks, and their database restarts, crashes and is cut off."""
    m, (first, second, third) = s.m, s.gateways
    like_calls = s.c.buy_steadily(4, calls=4, habits=["patient"], audited=0, key_names=KEY_NAMES)
    s.hold(1, m.down([first]))
    for gateway in s.gateways:
        s.hold(3, m.paused([gateway]))
    with m.down([second], "wipe"):
        s.buy_some()
    s.hold(1, database_down(s, signal.SIGINT))
    s.hold(1, database_down(s, signal.SIGQUIT))
    with m.cut([third], [s.database]):
        until("a refusal", lambda: "cannot use the books" in (get(third.http, "/readyz")[1] or ""))
        s.buy_some()
    m.ready(s.gateways)
    s.hold(8, m.cut([s.database], s.gateways))
    s.hold(1, database_down(s, signal.SIGQUIT), m.down([first, third], "wipe"))
    m.ready(s.gateways)
    like_calls.set()
