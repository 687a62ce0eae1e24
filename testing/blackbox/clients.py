"""Everyone whose requests and replies are recorded: buyers, readers, a follower of the feed, and hostile challengers."""
import collections
import contextlib
import functools
import heapq
import http.client
import itertools
import json
import random
import re
import select
import socket
import threading
import time
from collections.abc import Callable

import dialects
import wire
from bisection import Bisection
from checks import is_sampled
from market import get, now, until
from token_checks import describe
from wire import field

STATUSES = {1: "pending", 2: "final", 3: "overturned", 4: "overturned", 5: "overturned"}
BY = {1: "step", 2: "timeout", 3: "contradiction"}
AUDITS = dict(enumerate("undrawn waiting owed challenged passed failed unaudited".split(), 1))
SCHEMAS = [
    {"enum": ["Paris", "Rome", 7, None]},
    {"type": "array", "items": {"type": "boolean"}, "minItems": 1, "maxItems": 3},
    {"type": "object", "properties": {"ok": {"type": "boolean"}, "name": {"type": "string", "maxLength": 4}},
     "required": ["ok", "name"], "additionalProperties": False},
]
REGEXES = ["[0-9]{4}-[0-9]{2}", "(yes|no|maybe)!?", "[a-f]{3,20}", "(é|ß|x){2,5}"]
WORDS = "the of a model answer judge proves one wrong step Paris naïve 漢字 why how".split()
PATIENCE = 120  # How long a patient buyer waits for one response, in seconds.


def draw_purchase(seed, n, sellers, honest, shape, model):
    """Purchase `n` of a run. Its prompt holds its number, by which its claims are found in the log."""
    r = random.Random(f"{seed} purchase {n}")
    length = shape.get("words") or r.choice([2, 5, 10, 30] * 5 + [300])
    prompt = f"#{n}# " + " ".join(r.choices(WORDS, k=length))
    prompt = shape["start"](r) + prompt if "start" in shape else prompt
    body = {"model": model, "max_tokens": shape.get("tokens") or r.choice([1, 4, 12, 24, 48, 48, 64] * 3 + [400]),
            "temperature": r.choice([0, 0.7, 1, 1.5])}
    body |= {"messages": [{"role": "user", "content": prompt}]} if r.random() < 0.5 else {"prompt": prompt}
    body |= {"seed": r.getrandbits(62)} if r.random() < 0.7 else {}
    steering = r.choice(["plain"] * 5 + ["schema", "regex", "penalties", "bias", "cutoffs"])
    steering = "schema" if "schema" in shape else steering
    body |= {
        "plain": {"ignore_eos": True} if r.random() < 0.3 or "tokens" in shape else {},
        "schema": {"response_format": {"type": "json_schema", "json_schema": {"name": "x", "schema": shape.get("schema") or r.choice(SCHEMAS)}}},
        "regex": {"structured_outputs": {"regex": r.choice(REGEXES)}},
        "penalties": {"presence_penalty": r.choice([-2, 0.5, 2]), "frequency_penalty": r.choice([-2, 0, 1.25]),
                      "repetition_penalty": r.choice([0.01, 1, 1.3, 100])},
        "bias": {"logit_bias": {str(t): r.choice([-100, -2.5, 6, 100]) for t in r.sample(range(32, 127), r.choice([1, 8, 90]))}},
        "cutoffs": {"top_k": r.choice([1, 5, 40]), "min_p": r.choice([0, 0.05, 1])},
    }[steering]
    if r.random() < 0.15:
        body |= {"logprobs": True, "top_logprobs": 2} if "messages" in body else {"logprobs": 2, "echo": r.random() < 0.5}
    if shape.get("bare"):
        prompt, steering = f"#{n}#", "plain"
        body = {"model": model, "prompt": prompt, "max_tokens": 1, "temperature": 0}
    if "ids" in shape:
        body = {key: value for key, value in body.items() if key not in ("messages", "logprobs", "top_logprobs")} | {"prompt": shape["ids"](r) + list(prompt.encode())}
    body |= {"stream": True} if r.random() < shape.get("streamed", 0.35) else {}
    body |= {"audit": True} if r.random() < shape.get("audited", 0.15) else {}
    only = shape.get("from") or [r.choice(r.choice([sellers, honest]))]
    if "from" not in shape and r.random() < 0.3:
        only = r.choice([None, sorted({*only, r.choice(honest)})])
    body |= {"provider": {"only": only}} if only else {}
    habits = ["patient"] * 6 + ["impatient", "hangs-up", "leaves", "repeats", "twice-at-once"]
    key, habit = f"key-{seed}-{n}" if r.random() < 0.6 else None, r.choice(shape.get("habits", habits))
    route = vary(r, body, steering) if shape.get("is_varied") else None
    if "calls" in shape:
        key, body = None, {name: value for name, value in body.items() if name != "seed"} | {"temperature": 1}
    return {"n": n, "calls": shape.get("calls", 1), "route": route, "user": f"user-{r.randrange(4)}", "prompt": prompt, "steering": steering, "body": body, "key": key, "patience": shape.get("patience", PATIENCE),
            "habit": habit if key or habit not in ("repeats", "twice-at-once") else "patient", "key_name": r.choice(shape.get("key_names", [None]))}


def vary(r: random.Random, body: dict, steering: str) -> str | None:
    """Gives some requests stop strings, and says which chats go by another route."""
    is_plain_chat = "messages" in body and steering in ("plain", "cutoffs") and "logprobs" not in body
    route = r.choice([None, "responses", "messages"]) if is_plain_chat else None
    if route != "responses" and steering not in ("schema", "regex", "penalties") and "logprobs" not in body and r.random() < 0.6:
        # A string that is one token would become a stop token, which `tollgate run` cannot be given.
        digits = "012345"
        body["stop"] = r.sample([a + b for a in digits for b in digits], r.choice([1, 4]))
        body["logit_bias"] = {str(ord(digit)): 100 for digit in digits}
    return route


def holder(purchase: dict) -> str:
    """Its API key, without the prefix. That is its user's name, and then any of its own."""
    return ".".join(filter(None, [purchase["user"], purchase.get("key_name")]))


def read_completion(parts):
    """What a response, or the chunks of a stream, came to."""
    choices = [choice for part in parts for choice in part.get("choices", [])]
    last = {key: value for part in parts for key, value in part.items()}
    logprobs = next((c["logprobs"] for c in choices if c.get("logprobs")), None)
    return {"ids": sorted({part["id"] for part in parts if "id" in part}), "receipt": last.get("receipt"), "audit": last.get("audit"),
            "text": "".join(c.get("text") or (c.get("message") or c.get("delta") or {}).get("content") or "" for c in choices),
            "finish": next((c["finish_reason"] for c in choices if c.get("finish_reason")), None), "usage": last.get("usage"),
            "code": (last.get("error") or {}).get("code"), "message": (last.get("error") or {}).get("message"),
            "logprobs": logprobs and {"count": len(logprobs.get("content") or logprobs.get("tokens") or []),
                                      "unchecked": logprobs.get("unchecked")}}


def hang_up(sock: socket.socket | None, response: http.client.HTTPResponse | None, has_read_events: bool) -> str:
    """Sends what a close would, and says how much of the response had arrived by then: "nothing", "part" or "all".

    A stream's head and its keep-alive comments count as nothing.

    It is "unread" if the kernel holds bytes, since the close is then a reset, which tells the gateway nothing."""
    if not sock:
        return "unread" if response else "nothing"
    poller = select.poll()
    poller.register(sock, select.POLLIN)
    if poller.poll(0):
        return "unread"
    rest = b""
    with contextlib.suppress(OSError):
        sock.shutdown(socket.SHUT_RDWR)
    for read in [response.fp.read1, sock.recv] if response and response.fp else [sock.recv]:
        with contextlib.suppress(OSError):
            while piece := read(1 << 16):
                rest += piece
    if rest.endswith((b"}", b"\r\n0\r\n\r\n")) or b"data: [DONE]" in rest:
        return "all"
    is_stream = b"event-stream" in rest or bool(response and "event-stream" in response.getheader("content-type", ""))
    if is_stream:
        return "part" if has_read_events or b"data:" in rest else "nothing"
    return "part" if response or rest else "nothing"


def unread_ids(sock: socket.socket) -> list[str]:
    """The answers whose chunks wait in the kernel. They are left there, so the close is still a reset."""
    with contextlib.suppress(OSError):
        return sorted({id.decode() for id in re.findall(rb'data: \{"id":"([0-9a-f]{64})"', sock.recv(1 << 16, socket.MSG_PEEK))})
    return []


SIDES = {1: "server", 2: "challenger"}


def by_side(games):
    """The challengers' games, and those of volunteers and standbys. HTTP gives no defence's serial, so each party's are counted."""
    defences = [g for g in games if g["side"] == "server"]
    return {"games": [{"serial": g.get("resumptions"), **g} for g in games if g["side"] == "challenger"],
            "defences": [{**g, "serial": sum(earlier["party"] == g["party"] for earlier in defences[:i])} for i, g in enumerate(defences)]}


def line_to(market, node, signer=None):
    ticket = signer and functools.partial(signer.ticket, node.replica, bytes.fromhex(market.file["genesis"]["replicas"][node.replica]))
    return wire.Line((node.host, 8410), node.replica, market.file["authority"], ticket)


class Judge:
    """One thread's lines to the replicas. It stays with one until that fails. With a `signer`, it shows that key's tickets."""

    def __init__(self, market, signer=None):
        self.market, self.lines, self.replica, self.signer = market, {}, random.randrange(5), signer

    def line(self):
        self.market.watching.wait()
        while (node := self.market.judges[self.replica]).is_lost:
            self.move_on()
        if node.name not in self.lines:
            self.lines[node.name] = line_to(self.market, node, self.signer)
        self.name = node.name
        return self.lines[node.name]

    def move_on(self):
        self.replica = (self.replica + 1) % 5
        time.sleep(0.02)

    def ask(self, query):
        self.tries = 0
        while True:
            self.tries += 1
            self.sent = now()
            try:
                return self.line().ask(query, 1.5)
            except OSError:
                self.move_on()

    def overview(self):
        return self.ask(field(1))["overview"]

    def account(self, key):
        return self.ask(field(3, bytes.fromhex(key)))["account"]["account"]

    def pages(self, name, query):
        start = 0
        while start is not None:
            page = self.ask(query(start))[name]
            yield from page["items"]
            start = page["next"]


class Clients:
    def __init__(self, market, seed, note):
        self.market, self.seed, self.note = market, seed, note
        self.is_buying, self.is_over, self.flying, self.count, self.lock = True, False, set(), 0, threading.Lock()
        self.published: set[str] = set()  # The answers that their buyers have asked to publish.
        self.balancer = None  # If there is one, all purchases go through it.
        self.sold_at: dict[str, str] = {}
        self.statuses: dict[str, str] = {}  # Of each answer, when it was last read whole.
        self.last_reads: list[Callable[[], None]] = []
        self.receipts, self.claims, self.log_time, self.challengers = [], {}, 0, []
        self.unsettled, self.give_up_at = set(), float("inf")

    def spawn(self, job, *args):
        thread = threading.Thread(target=job, args=args, daemon=True)
        thread.start()
        return thread

    def begin(self):
        for replica in range(5):
            self.spawn(self.read_answers, replica)
            self.spawn(self.read_status, replica)
        for job in self.read_clock, self.follow_feed, self.read_closed, self.read_at_gateways, self.read_allowances:
            self.spawn(job)

    # Buyers

    def buy_steadily(self, rate, **shape):
        """Purchases fall due whatever has become of earlier ones, up to 200 at a time. Setting the result ends them."""
        over = threading.Event()

        def loop():
            while self.is_buying and not over.wait(1 / rate):
                if len(self.flying) < 200:
                    self.spawn(self.buy, self.next_purchase(shape))
        self.spawn(loop)
        return over

    def buy_at_once(self, count, threads=12, **shape):
        queue = collections.deque(self.next_purchase({"habits": ["patient"], "audited": 0, **shape}) for _ in range(count))

        def loop():
            with contextlib.suppress(IndexError):
                while True:
                    self.buy(queue.popleft())
        for thread in [self.spawn(loop) for _ in range(threads)]:
            thread.join()

    def next_purchase(self, shape):
        with self.lock:
            self.count += 1
            self.flying.add(n := self.count)
        names = lambda *roles: [node.name for node in self.market.live(self.market.of(*roles))]
        return draw_purchase(self.seed, n, names("server", "cheater"), names("server"), shape, self.market.model)

    def buy_unrecorded(self, count):
        """Purchases that a restore is to undo. Only the requests are recorded, in case one is claimed again."""
        r = random.Random(f"{self.seed} unrecorded")
        for _ in range(count):
            self.note("purchase", **(purchase := self.next_purchase({"audited": 0})))
            self.attempt(purchase, r.choice(self.market.of("gateway")), "patient", r, is_recorded=False)
            self.flying.discard(purchase["n"])

    def buy(self, purchase):
        self.note("purchase", **purchase)
        r, gateways = random.Random(f"{self.seed} buyer {purchase['n']}"), self.market.of("gateway")
        home, habit = r.choice(gateways), purchase["habit"]
        only = purchase["body"].get("provider", {}).get("only")

        def persist(gateway, habit):
            for tries in itertools.count(1):
                got = self.attempt(purchase, gateway, habit, r, retry_count=tries - 1)
                if got["outcome"] == "ok" or habit == "leaves":
                    return got["outcome"]
                if got["outcome"] == "error" and got["status"] not in (429, 503, 504) and got["code"] not in (
                        "diverged", "overloaded", "unserved", "no_servers", "no_judge", "rejected", "audit_timeout", "rate_limit_exceeded", "no_usage"):
                    return "refused"
                if only and all(self.market.nodes[name].is_lost or self.market.nodes[name].role == "cheater" and tries > 5 for name in only):
                    return "no-honest-server"
                if now() > self.give_up_at:
                    return "gave-up"
                habit = "patient" if habit == "hangs-up" or r.random() < 0.3 else habit
                gateway = r.choice(gateways) if purchase["key"] else gateway
                time.sleep(r.choice([0.01, 0.3, 1, 2]) if got["outcome"] == "hung-up" else r.uniform(0.3, 1.5))

        twin = self.spawn(persist, gateways[gateways.index(home) - 1], "patient") if habit == "twice-at-once" else None
        like_calls = [self.spawn(persist, home, habit) for _ in range(purchase.get("calls", 1) - 1)]
        end = persist(home, habit)
        if habit == "repeats" and end == "ok":
            time.sleep(r.choice([0, 0.2, 3]))
            end = persist(r.choice(gateways), "patient")
        twin and twin.join()
        for call in like_calls:
            call.join()
        self.note("purchase-end", n=purchase["n"], end=end, at=now())
        self.flying.discard(purchase["n"])

    def attempt(self, purchase, gateway, habit, r, is_recorded=True, retry_count=0):
        body, parts, status, sent = purchase["body"], [], None, now()
        hangs_up, gateway = habit in ("hangs-up", "leaves"), self.balancer or gateway
        connection = http.client.HTTPConnection(gateway.host, 8400, timeout=1 if habit == "impatient" else purchase["patience"])
        headers = {"Authorization": "Bearer sk-" + holder(purchase), **({"Idempotency-Key": purchase["key"]} if purchase["key"] else {})}
        # Only a retry that is marked, as an SDK's is, can get a fixed text again. For a sample the mark must change nothing.
        if not purchase["key"] and (purchase["n"] % 2 or not is_sampled(body)):
            headers["x-stainless-retry-count"] = str(retry_count)
        if self.balancer:
            headers["x-attempt"] = f"{purchase['n']}@{sent}"
        response, outcome = None, "broken"
        try:
            path, said = dialects.request(route := purchase.get("route"), body)
            connection.request("POST", path, json.dumps(said).encode(), headers)
            if hangs_up and not (body.get("stream") and r.random() < 0.7):
                time.sleep(r.choice([0, 0.002, 0.005, 0.02]))
                raise InterruptedError
            response = connection.getresponse()
            status = response.status
            if "event-stream" not in response.getheader("content-type", ""):
                parts.append(dialects.as_chat(route, json.loads(response.read())))
                outcome = "ok" if status == 200 else "error"
            for line in response:
                if line.strip() == b"data: [DONE]":
                    outcome = "ok"
                elif line.startswith(b"data: ") and line.endswith(b"\n"):
                    parts.append(dialects.as_chat(route, json.loads(line[6:])))
                    outcome = "error" if "error" in parts[-1] else "ok" if parts[-1].get("is_last") else outcome
                    if hangs_up and outcome != "error":
                        raise InterruptedError
        except InterruptedError:
            outcome = "hung-up"
        except socket.timeout:
            outcome = "hung-up" if habit == "impatient" else "timeout"
        except (OSError, http.client.HTTPException, ValueError):
            pass
        finally:
            arrived = hang_up(connection.sock, response, bool(parts)) if outcome == "hung-up" else None
            unread = unread_ids(connection.sock) if arrived == "unread" and connection.sock else []
            response and response.close()
            connection.close()
        got = {"n": purchase["n"], "gateway": gateway.name, "sent": sent, "back": now(), "outcome": outcome, "status": status, "arrived": arrived,
               "unread_ids": unread, "tag": headers.get("x-attempt"), **read_completion(parts)}
        return self.record(purchase, got) if is_recorded else got

    def record(self, purchase, got):
        if got["receipt"]:
            self.sold_at[got["ids"][-1]] = got["gateway"]
            self.receipts.append((got["ids"][-1], holder(purchase)))
        self.note("attempt", **got)
        return got

    # Readers

    def some_receipt(self):
        self.market.watching.wait()
        while not self.receipts:
            time.sleep(0.1)
        return self.receipts[-random.randint(1, min(len(self.receipts), random.choice([1, 1, 10, 100, 1000, 10**6])))]

    def read_answers(self, replica, old=None):
        """With `old`, it reads at that process, for as long as another has its place."""
        while not self.is_over and old is not self.market.judges[replica]:
            (id, _), node, sent = self.some_receipt(), old or self.market.judges[replica], now()
            status, got = get(node.http, "/v1/answers/" + id, 1.5)
            if status == 404:
                self.note("read", at=node.name, id=id, sent=sent, back=now(), status="missing")
            elif status == 200:
                self.note("read", at=node.name, id=id, sent=sent, back=now(), status=got["status"], now=got["log_time_ms"],
                          no=got["number"], root=got["root"], price=got["price"], server=got["server"], user=got["user"],
                          claimed_at=got["claimed_at_ms"], closes=got["window_closes_at_ms"], refunded=got["refunded"],
                          audit=got["audit"] and {"status": got["audit"]["status"]}, pruned=bool(got["pruned"]), **by_side(got["games"]))
            else:
                self.note("no-read", at=node.name, sent=sent, back=now())
            time.sleep(0.04 if status else 0.1)

    def read_at_gateways(self):
        while not self.is_over:
            (id, user), node, sent = self.some_receipt(), random.choice(self.market.of("gateway")), now()
            status, got = get((node.host, 8400), "/v1/answers/" + id, 1.5, {"Authorization": "Bearer sk-" + user})
            if status in (200, 404):
                self.note("read", at=node.name, id=id, sent=sent, back=now(),
                          **({"status": got["status"], "refunded": got["refunded"]} if status == 200 else {"status": "missing"}))
            time.sleep(0.05)

    def read_status(self, replica):
        while not self.is_over and self.market.watching.wait():
            node, sent = self.market.judges[replica], now()
            status, got = get(node.http, "/v1/status", 1)
            if status == 200:
                self.note("status", at=node.name, sent=sent, back=now(), **{key: got.get(key) for key in (
                    "replica", "role", "term", "applied", "log_time_ms", "largest_check_bytes", "metered_check_us", "snapshots_installed",
                    "door_held_clock_ms", "absence_held_clock_ms", "uncalled_held_clock_ms", "backlog_holds", "parties_told_to_wait", "parties_crowded_out",
                    "parties_refused", "seats_taken", "clock_paused_because", "history", "refilling", "payloads_refilled", "payloads_lost")})
            time.sleep(0.25)

    def read_clock(self):
        judge = Judge(self.market)
        while not self.is_over:
            overview = judge.overview()
            self.log_time = max(self.log_time, overview["now"])
            self.note("clock", at=judge.name, sent=judge.sent, back=now(), tries=judge.tries, now=overview["now"], **overview["counts"])
            time.sleep(0.05)

    def read_allowances(self):
        judge = Judge(self.market)
        while not self.is_over:
            for node in [node for node in self.market.of("server", "watcher") if node.key]:
                if not (account := judge.account(node.key)) and judge.sent < node.seated_from:
                    continue
                self.note("allowance", of=node.name, sent=judge.sent, back=now(), left=account["allowance"], owed=account["owed_moves"])
                for seat in account["seats"] if judge.sent >= node.seated_from else []:
                    self.note("seat", of=node.name, sent=judge.sent, back=now(), reported=seat["reports"] and seat["reports"]["checked_before"])
            time.sleep(0.5)

    def read_whole(self, judge, no, kind="read"):
        """An answer with its money, and the path of each game of our own challengers."""
        got = judge.ask(field(5, field(2, no)))["answer"]["answer"]
        if not got:
            return self.note("hole", no=no, at=judge.name, sent=judge.sent, back=now())
        assert got["games"]["next"] is None, "more games than one page holds"
        games = by_side([{**{key: g[key] for key in ("party", "serial", "moves", "newest", "fees")}, "side": SIDES[g["side"]], "excused": bool(g["excused"]),
                          "by": g["verdict"] and BY[g["verdict"]["by"]], "winner": g["verdict"] and SIDES[g["verdict"]["winner"]]} for g in got["games"]["items"]])
        view = {"at": judge.name, "sent": judge.sent, "back": now(), **got["receipt"], "status": STATUSES[got["status"]],
                "by": BY.get(got["status"] - 2), **games, "refunded_by": got["refunded_by"], "pruned": bool(got["pruned"]),
                "refunded": bool(got["refunded_by"]) or got["status"] > 2,
                "audit": got["audit"] and {**got["audit"], "status": AUDITS[got["audit"]["status"]]},
                **{key: got[key] for key in ("user", "server", "lengths", "collateral", "now")}}
        ours = {challenger.key for challenger in self.challengers}
        for game in view["games"] if view["status"] != "pending" else []:
            if game["party"] in ours and (story := judge.ask(field(6, field(1, no) + field(2, bytes.fromhex(game["party"]))))["story"]["story"]):
                game["path"] = [[r["span"]["interval"][key] for key in ("node", "start", "end")] for r in story["rounds"]]
        self.statuses[view["id"]] = view["status"]
        self.note(kind, **view)
        return view

    def read_closed(self):
        """Reads each answer as its window closes and until it is settled, before it can be pruned."""
        judge, due = Judge(self.market), {}
        while not self.is_over:
            for no in sorted(self.unsettled.copy()):
                if self.log_time >= due.get(no, self.claims[no]["closes"] - 150):
                    view = self.read_whole(judge, no)
                    due[no] = self.log_time + (100 if no not in due else 1500)
                    if view and view["status"] != "pending":
                        self.unsettled.discard(no)
            time.sleep(0.05)

    def learn(self, transcript, source):
        if transcript["no"] not in self.claims:
            self.claims[transcript["no"]] = {"id": transcript["id"], "closes": transcript["closes"], "server": transcript["server"],
                                             "positions": transcript["task"]["prompt_len"] + len(transcript["output"]) - 1}
            self.unsettled.add(transcript["no"])
            for challenger in self.challengers:
                challenger.consider(transcript["no"], transcript["server"], transcript["closes"])
        tag = re.search(rb"#(\d+)#", transcript["prompt"])
        self.note("claim", source=source, back=now(), n=tag and int(tag[1]), seed=transcript["task"]["sampling"]["seed"],
                  limit=transcript["task"]["max_tokens"], salt=transcript["task"]["salt"], **describe(transcript),
                  **{key: transcript[key] for key in ("no", "id", "server", "output", "root", "closes")})

    def fill_in(self, judge, first=None):
        first = first or next(no for no in range(len(self.claims) + 1) if no not in self.claims)
        for transcript in judge.pages("transcripts", lambda start: field(7, field(1, max(start, first)))):
            if transcript["no"] not in self.claims:
                self.learn(transcript, "query")

    def follow_feed(self):
        """Changes replica every few seconds, and whenever one fails."""
        judge, asker, cursor, since = Judge(self.market), Judge(self.market, self.market.reader), None, 0
        while not self.is_over:
            line, leave = judge.line(), now() + 4
            request = (b"" if cursor is None else field(1, cursor)) + field(2, field(1, 1) + field(2, 1) + field(3, 1))
            with contextlib.suppress(OSError):
                for message in line.messages("Feed", request, 1):
                    bulletin = wire.decode("Bulletin", message)
                    events = {kind: [e[kind] for e in bulletin["events"] if e[kind]] for kind in ("claimed", "demanded", "dismissed", "settled")}
                    self.note("bulletin", at=judge.name, back=now(), cursor=bulletin["cursor"], since=since, now=bulletin["now"], gap=bool(bulletin["gap"]),
                              claimed=[t["no"] for t in events["claimed"]], deadlines=[d["deadline"] for d in events["demanded"]],
                              with_tokens=[t["no"] for t in events["claimed"] if t["task"] or t["prompt"] or t["output"]],
                              dismissed=events["dismissed"], settled=[{**s, "status": STATUSES[s["status"]]} for s in events["settled"]])
                    cursor, since = bulletin["cursor"], bulletin["now"]
                    if unknown := [claim["no"] for claim in events["claimed"] if claim["no"] not in self.claims]:
                        self.fill_in(asker, unknown[0])
                    if bulletin["gap"]:
                        self.fill_in(asker)
                    if now() > leave or self.is_over or not self.market.watching.is_set():
                        break
            line.close()
            judge.move_on()

    # The end

    def finish(self, seconds):
        """Lets every purchase end and every answer settle, and then reads all that the judge holds."""
        self.is_buying, self.give_up_at = False, now() + 30
        until("the last purchases", lambda: not self.flying, PATIENCE + 60)
        judge = Judge(self.market)
        limit, last, since = now() + seconds, None, 0
        while now() < limit:
            overview = judge.overview()
            counts, terms = overview["counts"], overview["settings"]
            last, since = counts, since if counts == last else overview["now"]
            # Answers that wait for an auditor for good are left for the checks to find.
            patience = 1000 if counts["claimed"] == counts["paid"] + counts["overturned"] else terms["window"] + terms["allowance"] + 2 * terms["response"]
            if not counts["open_games"] and overview["now"] - since > patience:
                break
            time.sleep(0.2)
        self.is_over = True
        self.fill_in(Judge(self.market, self.market.reader))
        for no in range(judge.overview()["counts"]["claimed"]):
            judge.replica = no // 50 % 5
            self.read_whole(judge, no, "census")
        self.note("ledger", accounts={name: judge.account(party["key"]) for name, party in self.market.parties.items()}, **judge.overview())
        for read in self.last_reads:
            read()


class Challenger:
    """A hostile party. It challenges a share of some servers' answers, picks at random, makes its fingerprints up, sends a bad proof, and falls silent.

    Against honest servers it comes at any time in the window, or just too late. As a cheater's accomplice it comes at once."""

    def __init__(self, clients, name, role, servers, share, refunds_audits=False, speed=1, longest=float("inf")):
        self.refunds_audits, self.longest = refunds_audits, longest
        self.clients, self.name, self.role, self.share, self.servers = clients, name, role, share, {s.key for s in servers}
        self.random = random.Random(f"{clients.seed} {name}")
        self.signer = wire.Signer(self.random.randbytes(32))
        self.key = clients.market.account(name, role, self.signer.public.hex())
        clients.market.cli("operator", "admit", self.key)
        self.cluster, self.judge = bytes.fromhex(clients.market.file["genesis"]["cluster"]), Judge(clients.market)
        self.window = self.judge.overview()["settings"]["window"]
        self.due, self.made, self.seen, self.taken, self.is_stopped = [], set(), set(), set(), False
        self.model, self.seats, self.wants_seat = self.judge.ask(field(2))["models"]["models"][0]["image"]["root"], 0, []
        self.graph = self.judge.ask(field(2))["models"]["models"][0]["graph"]
        self.arity = self.judge.overview()["settings"]["arity"]
        self.send([("stake", 10**12)] + [("declare", 1, speed)] * (speed > 1))
        clients.challengers.append(self)
        clients.spawn(self.play)

    def consider(self, no, server, closes):
        r = random.Random(f"{self.clients.seed} {self.name} {no}")
        if server in self.servers and r.random() < self.share and self.clients.claims[no]["positions"] <= self.longest:
            late = closes + r.randint(-300, 200) if r.random() < 0.2 else closes - r.randint(0, self.window)
            heapq.heappush(self.due, (0 if self.role == "accomplice" else late, no, int(r.random() < 0.2)))

    def besiege(self, server):
        """Challenges every open answer of this server now."""
        for no, claim in list(self.clients.claims.items()):
            if claim["server"] == server.key and claim["closes"] > self.clients.log_time:
                heapq.heappush(self.due, (0, no, 0))

    def sit(self, is_taken):
        """Takes or leaves a seat. It then challenges every answer that it is to audit."""
        self.seats += 1
        self.send([("seat", self.seats, self.model, is_taken)])

    def send(self, acts):
        """Sends them again until each has an outcome. One batch in ten is sent once more, to another replica."""
        extra = self.random.random() < 0.1
        while acts:
            batch = self.signer.batch(self.cluster, [wire.act(*act) for act in acts])
            line, sent, outcomes = self.judge.line(), now(), None
            backs = None
            try:
                ack = line.submit(batch, 5)
                reply = ack["refused"] or ("outcomes" if ack["outcomes"] else "elsewhere")
            except OSError as error:
                reply = "silence" if isinstance(error, TimeoutError) and now() - sent >= 5 else "broken"
            if reply == "outcomes":
                details = iter(ack["outcomes"]["details"])
                outcomes = ["done" if code else next(details)["refused"] for code in ack["outcomes"]["codes"]]
                assertions = iter(ack["outcomes"]["assertions"])
                backs = [next(assertions) if code >= 2 else None for code in ack["outcomes"]["codes"]]
            self.clients.note("batch", by=self.name, at=self.judge.name, sent=sent, back=now(), acts=acts, reply=reply, outcomes=outcomes, backs=backs)
            assert reply in ("outcomes", "elsewhere", "busy", "silence", "broken"), f"a batch was refused: {reply}"
            if not outcomes or extra or self.random.random() < 0.05:
                self.judge.move_on()
            if outcomes and not extra:
                acts = [act for act, outcome in zip(acts, outcomes) if outcome == "busy"]
            extra = extra and not outcomes

    def send_all(self, acts, size=48):
        for at in range(0, len(acts), size):
            self.send(acts[at:at + size])

    def play(self):
        while not self.clients.is_over:
            while self.wants_seat:
                self.sit(self.wants_seat.pop(0))
            challenges = []
            while self.due and self.due[0][0] <= self.clients.log_time:
                _, no, refunds = heapq.heappop(self.due)
                challenges += [("challenge", no, refunds)] * (no not in self.taken)
                self.taken.add(no)
            self.send_all(challenges)
            accusations, picks, proofs, deadlines = [], [], [], []
            party, asked = field(1, self.signer.public), now()
            for duty in list(self.judge.pages("duties", lambda start: field(8, party + field(2, field(1, start))))):
                if (no := duty["no"]) not in self.clients.claims:
                    continue
                at = [(duty["interval"] or {}).get(key) for key in ("node", "start", "end")]
                bisection = Bisection(self.graph, self.arity, self.clients.claims[no]["positions"])
                round = "audit" if duty["audit"] is not None else bisection.round_of(at)
                turn = no, round, duty["assertion"]
                if duty["deadline"] and (turn, duty["deadline"]) not in self.seen:
                    self.seen.add((turn, duty["deadline"]))
                    deadlines.append([no, round, duty["deadline"], duty["assertion"]])
                if duty["audit"] is not None:
                    accusations.append(("challenge", no, int(self.refunds_audits)))
                if duty["reply"] is not None and turn in self.made and (turn, "again") not in self.seen:
                    self.seen.add((turn, "again"))
                    self.clients.note("still-owed", by=self.name, no=no, assertion=duty["assertion"], sent=asked, back=now())
                if turn in self.made or duty["reply"] is None and duty["prove"] is None:
                    continue
                self.made.add(turn)
                if duty["prove"] is not None:
                    proofs.append(("prove", no, duty["assertion"], 64))
                elif self.random.random() < 0.95:
                    segment, picked = self.random.choice(list(enumerate(bisection.segments(at))))
                    picks.append(("pick", no, round, segment, duty["assertion"], len(bisection.segments(picked)[1:])))
            if deadlines:
                self.clients.note("deadlines", by=self.name, back=now(), owed=deadlines)
            self.send_all(accusations)
            self.send_all(picks, 30)  # Each may take a kilobyte, and a batch 32.
            self.send_all(proofs, 10)
            time.sleep(0.2)
