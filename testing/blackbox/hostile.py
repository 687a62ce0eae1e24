"""Attackers that run as nodes of their own, so that they take no time from the recorder. They run until they are killed.

    hostile.py PROGRAM ARGUMENT...

Each prints "reached ..." once its attack has got to its target."""
import asyncio
import contextlib
import itertools
import json
import logging
import resource
import ssl
import struct
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

import wire
from wire import field

DATA, HEADERS, RESET, SETTINGS, PING, WINDOW = 0, 1, 3, 4, 6, 8
END_STREAM = ACK = 1
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
ENDED = OSError, asyncio.IncompleteReadError
done, tries = Counter(), Counter()


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def headers(stream, fields):
    return frame(HEADERS, 4, stream, b"".join(bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in fields.items()))


def message(body):
    return struct.pack(">BI", 0, len(body)) + body


class Connection:
    """HTTP/2 with many calls at once. It drives TLS by hand, since a ticket signs the hello."""

    def __init__(self, reader, writer):
        self.reader, self.writer, self.tls, self.buffer = reader, writer, None, bytearray()
        self.streams, self.room, self.first_room = itertools.count(1, 2), {0: 65535}, 65535

    async def secure(self, cluster, replica, signer):
        context = ssl.create_default_context(cadata=cluster["authority"])
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.set_alpn_protocols(["h2"])
        context.set_ecdh_curve("prime256v1")
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_hostname=f"replica-{replica}.tollgate.internal")
        while True:
            try:
                return self.tls.do_handshake()
            except ssl.SSLWantReadError:
                hello = self.outgoing.read()
                self.writer.write((signer.ticket(replica, bytes.fromhex(cluster["genesis"]["replicas"][replica]), hello) if signer else b"") + hello)
                signer = None
                self.incoming.write(await self.receive())

    async def receive(self):
        if data := await self.reader.read(1 << 18):
            return data
        raise ConnectionResetError

    def write(self, data):
        if self.tls:
            self.tls.write(data)
            data = self.outgoing.read()
        self.writer.write(data)

    def greet(self):
        self.write(frame(SETTINGS, 0, 0, struct.pack(">HI", 4, 1 << 30)) + frame(WINDOW, 0, 0, struct.pack(">I", 1 << 30)))

    async def read(self, size):
        while len(self.buffer) < size:
            data = await self.receive()
            if not self.tls:
                self.buffer += data
                continue
            self.incoming.write(data)
            with contextlib.suppress(ssl.SSLWantReadError):
                while part := self.tls.read(1 << 16):
                    self.buffer += part
        data = bytes(self.buffer[:size])
        del self.buffer[:size]
        return data

    async def next_frame(self):
        head = await self.read(9)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        body = await self.read(int.from_bytes(head[:3], "big"))
        if kind in (SETTINGS, PING) and not flags & ACK:
            self.write(frame(kind, ACK, 0, body if kind == PING else b""))
        if kind == SETTINGS and (room := dict(struct.iter_unpack(">HI", body)).get(4)):
            self.room |= {stream: left + room - self.first_room for stream, left in self.room.items() if stream}
            self.first_room = room
        if kind == WINDOW and stream in self.room:
            self.room[stream] += int.from_bytes(body, "big")
        if kind == DATA and body:
            self.write(frame(WINDOW, 0, 0, struct.pack(">I", len(body))))
        if stream and (kind == RESET or kind in (DATA, HEADERS) and flags & END_STREAM):
            self.room.pop(stream, None)
        return kind, flags, stream, body

    def open(self, method):
        stream = next(self.streams)
        self.room[stream] = self.first_room
        self.write(headers(stream, {":method": "POST", ":scheme": "https" if self.tls else "http", ":path": f"/tollgate.v1.Judge/{method}",
                                    ":authority": "judge", "content-type": "application/grpc", "te": "trailers"}))
        return stream

    async def call(self, method, request, is_whole):
        return await self.send(self.open(method), message(request), is_whole)

    async def send(self, stream, data, is_whole=False):
        at = 0
        while at < len(data) and stream in self.room:
            if (size := min(self.room[0], self.room[stream], 16384, len(data) - at)) <= 0:
                await self.next_frame()
                continue
            self.write(frame(DATA, END_STREAM * (is_whole and at + size == len(data)), stream, data[at:at + size]))
            self.room[0] -= size
            self.room[stream] -= size
            at += size
        return at == len(data)


async def keep_dialling(cluster, target, signer, attack, source=None):
    """`target` is a replica's number, or a mirror's host."""
    address = cluster["replicas"][int(target)]["parties"].split(":") if target.isdigit() else (target, 8470)
    while True:
        with contextlib.suppress(*ENDED):
            tries["dials"] += 1
            connection = Connection(*await asyncio.open_connection(*address, local_addr=source and (source, 0)))
            tries["connections"] += 1
            with contextlib.closing(connection.writer):
                if target.isdigit():
                    await connection.secure(cluster, int(target), signer)
                tries["handshakes"] += 1
                connection.write(PREFACE)
                connection.greet()
                await attack(connection)
        await asyncio.sleep(1)


async def hold_calls(cluster, target, method):
    """Calls of a mebibyte, made of the shortest items, whose streams are never ended."""
    request = {"Feed": field(2, field(4) * 524_000), "Ask": field(7, field(2, bytes(1_048_000)))}[method]

    async def attack(connection):
        for _ in range(160):
            done["calls"] += await connection.call(method, request, False)
        while True:
            await connection.next_frame()
    await keep_dialling(tomllib.loads(Path(cluster).read_text()), target, None, attack)


async def ask(cluster, replica, *seeds):
    """Each key keeps five queries for 512 transcripts open."""
    request = field(7, b"".join(field(2, no) for no in range(512)))

    async def attack(connection):
        while True:
            while len(connection.room) <= 5:
                await connection.call("Ask", request, True)
            kind, flags, _, body = await connection.next_frame()
            done["bytes of replies"] += len(body) * (kind == DATA)
    file = tomllib.loads(Path(cluster).read_text())
    await asyncio.gather(*(keep_dialling(file, replica, wire.Signer(bytes.fromhex(seed)), attack) for seed in seeds))


async def sit(cluster, replica, *seeds):
    """Each key keeps four idle connections, which only answer pings."""
    async def attack(connection):
        await connection.next_frame()
        done["connections"] += 1
        while True:
            await connection.next_frame()
    file = tomllib.loads(Path(cluster).read_text())
    await asyncio.gather(*(keep_dialling(file, replica, signer, attack) for seed in seeds for signer in [wire.Signer(bytes.fromhex(seed))] * 4))


def submitting(data):
    """An attack that sends these submissions again and again, as fast as they are read."""
    async def attack(connection):
        stream = connection.open("Submit")
        while await connection.send(stream, data):
            kind, _, _, body = await connection.next_frame()
            done["bytes of replies"] += len(body) * (kind == DATA)
    return attack


async def submit_nothing(cluster, replica, *seeds):
    """Bonded keys send submissions of no bytes, each of which gets a refusal."""
    file, attack = tomllib.loads(Path(cluster).read_text()), submitting(message(b"") * 3200)
    await asyncio.gather(*(keep_dialling(file, replica, wire.Signer(bytes.fromhex(seed)), attack) for seed in seeds))


async def crowd(cluster, replica, network):
    """Strangers at 1,500 addresses of this /16 do the same."""
    file, attack = tomllib.loads(Path(cluster).read_text()), submitting(message(b"") * 800)
    await asyncio.gather(*(keep_dialling(file, replica, None, attack, f"{network}.{n // 250}.{n % 250 + 1}") for n in range(1500)))


async def refused_acts(cluster):
    """A key with no account sends every replica large proofs, and well-signed contradictions, of an answer that does not exist."""
    file, signer, answer = tomllib.loads(Path(cluster).read_text()), wire.Signer(b"\7" * 32), 1 << 40
    name, excerpt = bytes.fromhex(file["genesis"]["cluster"]), bytes(32) + struct.pack("<III", 0, 1, 7)
    excerpt += signer.public + signer.sign(wire.derive("tollgate 1 excerpt", name + signer.public + excerpt))
    proofs, contradictions = [struct.pack("<BQIII4070x", 4, answer, 0, 0, 4070)] * 8, [struct.pack("<BQ", 5, answer) + excerpt + b"\0"] * 218
    attacks = [submitting(message(field(1, 1) + field(2, signer.batch(name, acts)) + field(4, 41)) * 8) for acts in (proofs, contradictions)]
    await asyncio.gather(*(keep_dialling(file, replica, None, attack) for replica in "01234" for attack in attacks))


async def crumbs(cluster, replica):
    """Twelve strangers fill a stream with refused proofs, and then send frames of one byte between large ones that are ignored."""
    file, signer = tomllib.loads(Path(cluster).read_text()), wire.Signer(b"\7" * 32)
    batch = signer.batch(bytes.fromhex(file["genesis"]["cluster"]), [struct.pack("<BQIII4070x", 4, 1 << 40, 0, 0, 4070)] * 8)

    async def attack(connection):
        stream = connection.open("Submit")
        await connection.send(stream, message(field(1, 1) + field(2, batch) + field(4, 41)) * 170)
        while True:
            connection.write((frame(DATA, 0, stream, b"\0") + frame(0xEE, 0, 0, bytes(16000))) * 100)
            await connection.writer.drain()
            done["crumbs"] += 100
            await asyncio.sleep(0.25)
    await asyncio.gather(*(keep_dialling(file, replica, None, attack) for _ in range(12)))


def post(key, length):
    return f"POST /v1/completions HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {key}\r\nContent-Length: {length}\r\n\r\n".encode()


async def hold_uploads(gateway, key):
    """Requests whose bodies never come."""
    async def hold():
        while True:
            with contextlib.suppress(*ENDED):
                reader, writer = await asyncio.open_connection(gateway, 8400)
                with contextlib.closing(writer):
                    writer.write(post(key, 9))
                    done["uploads"] += 1
                    await reader.read(1)
            await asyncio.sleep(2)
    await asyncio.gather(*(hold() for _ in range(1100)))


async def large_bodies(gateway, key):
    """Requests of nearly 2 MiB, made of the shortest items, 32 at a time."""
    body = b'{"model":"tiny","prompt":"x","stop":[' + b"[0]," * 500_000 + b"[0]]}"

    async def send():
        while True:
            with contextlib.suppress(*ENDED):
                reader, writer = await asyncio.open_connection(gateway, 8400)
                with contextlib.closing(writer):
                    writer.write(post(key, len(body)) + body)
                    done[f"status {(await reader.readexactly(12))[9:].decode()}"] += 1
            await asyncio.sleep(1)
    await asyncio.gather(*(send() for _ in range(32)))


async def abandon(gateway, key, server):
    """Orders for long answers from one server, whose buyer hangs up."""
    async def order(n):
        await asyncio.sleep(n / 300)
        body = json.dumps({"model": "tiny", "prompt": f"abandoned {n} " + "word " * 8, "max_tokens": 900, "provider": {"only": [server]}}).encode()
        with contextlib.suppress(*ENDED):
            _, writer = await asyncio.open_connection(gateway, 8400)
            writer.write(post(key, len(body)) + body)
            await asyncio.sleep(0.5)
            writer.close()
            done["orders"] += 1
    await asyncio.gather(*map(order, range(1500)))


def tls_of(key_file: str) -> ssl.SSLContext:
    """What the server with this key shows to gateways."""
    secret = bytes.fromhex("302e020100300506032b657004220420" + tomllib.loads(Path(key_file).read_text())["secret"])
    key = subprocess.check_output(["openssl", "pkey", "-inform", "DER"], input=secret)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_alpn_protocols(["h2"])
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(key)
        file.write(subprocess.check_output(["openssl", "req", "-x509", "-key", file.name, "-subj", "/CN=server"]))
        context.load_cert_chain(file.name)
    return context


async def listen(serve, tls=None):
    async def guarded(reader, writer):
        with contextlib.suppress(*ENDED), contextlib.closing(writer):
            await serve(reader, writer)
    await (await asyncio.start_server(guarded, port=8420, host="0.0.0.0", ssl=tls)).serve_forever()


async def relay(server):
    """Passes everything on to a real server, so that gateways come to trust this endpoint."""
    async def pipe(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(server, 8420)
        await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
    await listen(serve)


async def drip(key_file):
    """Takes every order, and sends one log-probability that nobody asked for every 5 s. It signs no token, so it risks nothing."""
    filler = message(field(4, struct.pack("<IIII", 1, 1, 35, 0)))

    async def serve(reader, writer):
        connection, sales = Connection(reader, writer), {}

        async def stall(stream):
            connection.write(headers(stream, {":status": "200", "content-type": "application/grpc"}))
            done["orders"] += 1
            while not await asyncio.sleep(5) and not writer.is_closing():
                connection.write(frame(DATA, 0, stream, filler))
        await connection.read(len(PREFACE))
        connection.greet()
        while True:
            kind, flags, stream, _ = await connection.next_frame()
            if kind == DATA and flags & END_STREAM:
                sales[stream] = asyncio.create_task(stall(stream))
            if kind == RESET and stream in sales:
                sales.pop(stream).cancel()
    await listen(serve, tls_of(key_file))


async def lying_upstream():
    """Answers every call of a mirror or a watcher with one message of 32 MiB that is nothing but empty items."""
    log, feed, pulses = field(6, field(1) * 16_000_000), field(4) * 16_000_000, field(15) * 11_000_000

    async def serve(reader, writer):
        connection = Connection(reader, writer)
        await connection.read(len(PREFACE))
        connection.greet()
        while True:
            kind, _, stream, body = await connection.next_frame()
            if kind == DATA and (request := body[5:]):
                connection.room[stream] = connection.first_room
                connection.write(headers(stream, {":status": "200", "content-type": "application/grpc"}))
                done["lies"] += 1
                await connection.send(stream, message(pulses if request == field(1, 1) else feed if request[0] == 0x12 else log))
    await listen(serve)


async def main(program, *arguments):
    # Its warnings of lost connections would follow the last report.
    logging.getLogger("asyncio").setLevel(logging.ERROR)

    async def report():
        while not await asyncio.sleep(1):
            print(*("reached", dict(done)) if +done else ("no reply yet", dict(tries)), flush=True)
    programs = {it.__name__.replace("_", "-"): it for it in (
        hold_calls, ask, sit, submit_nothing, crowd, refused_acts, crumbs, hold_uploads, large_bodies, abandon, relay, drip, lying_upstream)}
    await asyncio.gather(programs[program](*arguments), report())


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(main(*sys.argv[1:]))
