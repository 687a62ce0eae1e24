"""Attackers that run as nodes of their own, so that they take no time from the recorder. They run until they are killed.

    hostile.py PROGRAM ARGUMENT...

Each prints "reached ..." once its attack has got to its target."""
import asyncio
import contextlib
import itertools
import json
import resource
import ssl
import struct
import sys
import tomllib
from collections import Counter
from pathlib import Path

import wire
from wire import field

DATA, HEADERS, RESET, SETTINGS, PING, WINDOW = 0, 1, 3, 4, 6, 8
END_STREAM = ACK = 1
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
ENDED = OSError, asyncio.IncompleteReadError
done = Counter()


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

    async def call(self, method, request, is_whole):
        stream, data = next(self.streams), message(request)
        self.room[stream] = self.first_room
        self.write(headers(stream, {":method": "POST", ":scheme": "https" if self.tls else "http", ":path": f"/tollgate.v1.Judge/{method}",
                                    ":authority": "judge", "content-type": "application/grpc", "te": "trailers"}))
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


async def keep_dialling(cluster, target, signer, attack):
    """`target` is a replica's number, or a mirror's host."""
    address = cluster["replicas"][int(target)]["parties"].split(":") if target.isdigit() else (target, 8470)
    while True:
        with contextlib.suppress(*ENDED):
            connection = Connection(*await asyncio.open_connection(*address))
            with contextlib.closing(connection.writer):
                if target.isdigit():
                    await connection.secure(cluster, int(target), signer)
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


async def listen(serve):
    async def guarded(reader, writer):
        with contextlib.suppress(*ENDED), contextlib.closing(writer):
            await serve(reader, writer)
    await (await asyncio.start_server(guarded, port=8420, host="0.0.0.0")).serve_forever()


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


async def drip():
    """Takes every order, and sends one log-probability that nobody asked for every 5 s. It signs nothing, so it risks nothing."""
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
    await listen(serve)


async def main(program, *arguments):
    async def report():
        while not await asyncio.sleep(1):
            if +done:
                print("reached", dict(done), flush=True)
    programs = {it.__name__.replace("_", "-"): it for it in (hold_calls, ask, hold_uploads, abandon, relay, drip)}
    await asyncio.gather(programs[program](*arguments), report())


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(main(*sys.argv[1:]))
