"""Readers of tokens: an admitted key and the buyers, who must get every one, and strangers, who must get none."""

import contextlib
import csv
import json
import os
import random
import time
import urllib.request
from typing import Any

import wire
from clients import Judge, line_to
from market import get, now
from token_checks import describe
from wire import field

PATIENCE_S = 30  # For one page, at a replica that should be serving.
SEARCHED_ANSWERS = 300
PIECE_BYTES = 40


def transcripts_of(numbers: list[int]) -> bytes:
    return field(7, field(2, wire.packed(numbers)))


def private_piece(prompt: bytes, published: list[bytes]) -> bytes:
    """Its start, unless a published prompt begins alike, as all with tools do. Then it is where the two part."""
    shared = max((len(os.path.commonprefix([prompt, other])) for other in published), default=0)
    start = max(0, min(shared - PIECE_BYTES // 2, len(prompt) - PIECE_BYTES))
    return prompt[start:start + PIECE_BYTES]


class Readers:
    def __init__(self, clients: Any) -> None:
        self.clients, self.market, self.note = clients, clients.market, clients.note
        self.cluster = bytes.fromhex(self.market.file["genesis"]["cluster"])
        self.note("genesis", cluster=self.cluster.hex(), replicas=self.market.file["genesis"]["replicas"],
                  retention=self.market.retention_ms, chat=self.tokens_of_chat("@"))
        if not self.market.is_public:
            outsider = wire.Signer(os.urandom(32))
            self.market.account("outsider", "outsider", outsider.public.hex())
            clients.spawn(self.pry, outsider)

    def tokens_of_chat(self, text: str) -> list[int]:
        body = json.dumps({"model": self.market.model, "messages": [{"role": "user", "content": text}]})
        url = f"http://{self.market.of('gateway')[0].host}:8400/tokenize"
        request = urllib.request.Request(url, body.encode(), {"Authorization": "Bearer sk-user-0"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S) as response:
            return json.load(response)["tokens"]

    def content(self, gateway: Any, id: str, user: str, timeout: float) -> tuple[Any, Any]:
        return get((gateway.host, 8400), f"/v1/answers/{id}/content", timeout, {"Authorization": "Bearer sk-" + user})

    def pry(self, outsider: Any) -> None:
        """Asks for others' tokens in every way that there is, at replicas in whatever state."""
        stranger, party = Judge(self.market), Judge(self.market, outsider)
        while not self.clients.is_over:
            id, user = self.clients.some_receipt()
            gateway = random.choice(self.market.live(self.market.of("gateway")))
            status, _ = self.content(gateway, id, "user-1" if user == "user-0" else "user-0", 1)
            if status and id not in self.clients.published:
                self.note("pry", way="another user's API key", at=gateway.name, back=now(), got=status == 200)
            no = max(0, len(self.clients.claims) - random.choice([0, 1, 2, 10, 300]))
            ways = {"no key, by number": (stranger, transcripts_of([no])),
                    "no key, from a number on": (stranger, field(7, field(1, no))),
                    "a ticket, by number": (party, transcripts_of([no, no + 10**6])),
                    "a ticket, from a number on": (party, field(7, field(1, no))),
                    "a signed request": (stranger, field(20, outsider.read_request(self.cluster, no)))}
            for way, (judge, query) in ways.items():
                judge.move_on()
                with contextlib.suppress(OSError):
                    page = judge.line().ask(query, 1)["transcripts"]
                    ids = {item["id"] for item in page["items"]} if page else set()
                    self.note("pry", way=way, at=judge.name, back=now(), got=bool(ids - self.clients.published))
            time.sleep(0.3)

    def read_back(self, judges: list[Any], when: str) -> None:
        """Asks each of these replicas for every answer so far. No page that has come is asked for again."""
        asker = Judge(self.market)
        for node in judges:
            sent, count = now(), asker.overview()["counts"]["claimed"]
            line, first, limit = line_to(self.market, node, self.market.reader), 0, now() + PATIENCE_S
            hashes: list[str | None] = [None] * count
            while first < count and now() < limit:
                numbers = list(range(first, min(first + 64, count)))
                try:
                    page = line.ask(transcripts_of(numbers), 10)["transcripts"] or {"items": [], "next": None}
                except OSError:
                    time.sleep(0.1)
                    continue
                for transcript in page["items"]:
                    hashes[transcript["no"]] = describe(transcript)["hash"]
                if covered := len(numbers) if page["next"] is None else page["next"]:
                    first, limit = first + covered, now() + PATIENCE_S
            line.close()
            self.note("read-back", at=node.name, when=when, sent=sent, back=now(), hashes=hashes, answered=first,
                      log_time=asker.overview()["now"])

    def finish(self) -> None:
        self.read_back(self.market.live(self.market.judges), "at the end")
        contents = []
        for id, user in dict(self.clients.receipts).items():
            # Only a gateway that has sold an answer knows whose it is.
            status, got = self.content(self.market.nodes[self.clients.sold_at[id]], id, user, PATIENCE_S)
            contents.append({"id": id, "status": status, "tokens": got["tokens"] if status == 200 else None})
        self.note("contents", contents=contents, log_time=Judge(self.market).overview()["now"])
        self.read_usage()
        if not self.market.is_public:
            self.search()

    def read_usage(self) -> None:
        for gateway in self.market.live(self.market.of("gateway")):
            for user in sorted({user for _, user in self.clients.receipts}):
                key = {"Authorization": "Bearer sk-" + user}
                status, text = get((gateway.host, 8400), "/v1/usage.csv", PATIENCE_S, key)
                rows = list(csv.DictReader(text.splitlines())) if status == 200 else None
                self.note("usage", at=gateway.name, user=user.split(".")[0], back=now(), rows=rows)

    def public_log(self) -> bytes:
        """What a follower still has of it."""
        leader = self.market.leader()
        node = next(judge for judge in self.market.live(self.market.judges) if judge is not leader)
        status, line, parts = get(node.http, "/v1/status", PATIENCE_S)[1], line_to(self.market, node), []
        with contextlib.closing(line), contextlib.suppress(OSError):
            for part in line.messages("Log", field(1, status["purged"]), 10):
                parts.append(part)
                entries = wire.decode("LogPart", part)["entries"]
                if not entries or any(entry["index"] >= status["applied"] for entry in entries["entries"]):
                    break
        return b"".join(parts)

    def search(self) -> None:
        """Looks in what anyone can get for what would give a prompt away, or confirm a guess of it."""
        judge, claims = Judge(self.market, self.market.reader), list(self.clients.claims)
        files = [path for mirror in self.market.of("mirror") for path in mirror.data.glob("archive.sqlite*")]
        places = {"the public log": self.public_log(),
                  "a mirror's archive": b"".join(path.read_bytes() for path in files)}
        published = [transcript["prompt"] for no in claims if self.clients.claims[no]["id"] in self.clients.published
                     for transcript in judge.ask(transcripts_of([no]))["transcripts"]["items"]]
        for no in random.sample(claims, min(len(claims), SEARCHED_ANSWERS)):
            for transcript in judge.ask(transcripts_of([no]))["transcripts"]["items"]:
                task, piece = transcript["task"], private_piece(transcript["prompt"], published)
                secrets = {"salt": bytes.fromhex(task["salt"]), "prompt's root": bytes.fromhex(task["prompt_root"])}
                if len(piece) == PIECE_BYTES:
                    secrets |= {"prompt": piece, "prompt as words": piece.decode("latin-1").encode("utf-32-le")}
                for place, data in places.items():
                    self.note("search", no=no, place=place, has_root=bytes.fromhex(transcript["root"]) in data,
                              found=[name for name, secret in secrets.items() if secret in data])
