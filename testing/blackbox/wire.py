"""The judge's wire, written from docs/reference/protocol.md and the .proto files: gRPC over TLS, and signed batches."""
import contextlib
import functools
import hashlib
import itertools
import os
import socket
import ssl
import struct
import threading
import time
import weakref

# Only the fields that are used. A star marks a repeated field, and a question mark one that may be absent.
SCHEMA = {
    "Reply": "1 overview Overview, 2 models Models, 3 account AccountReply, 5 answer AnswerReply, 6 story StoryReply,"
             "7 transcripts TranscriptPage, 8 duties DutyPage, 10 staffing StaffingReply, 22 refused refusal, 23 missing AnswerPage",
    "AnswerPage": "2 next int",
    "StaffingReply": "1 models *Staffing",
    "Staffing": "4 seat_bond int",
    "Overview": "1 now int, 2 settings Settings, 3 terms Terms, 5 counts Counts, 7 issued int, 8 burned int, 15 pruned_before int",
    "Settings": "1 arity int, 2 window int, 3 response int, 4 allowance int, 5 max_tick int",
    "Terms": "2 bond int, 3 collateral_multiple int, 5 burn_percent int",
    "Counts": "1 claimed int, 2 paid int, 3 overturned int, 4 games int, 5 open_games int, 9 seats_lost int",
    "Models": "1 models *Manifest",
    "Manifest": "2 image Image, 3 graph Graph",
    "Image": "1 root hex",
    "Graph": "1 stages *Stage",
    "Stage": "1 repeat int, 2 nodes *StepBound",
    "StepBound": "1 base int, 2 per_position int",
    "AccountReply": "1 account Account",
    "Account": "2 funds Funds, 3 record Record, 4 allowance int, 5 owed_moves int, 13 speed int, 22 seats *Seat, 24 held_for_refunds int",
    "Seat": "6 reports Reports",
    "Reports": "1 checked_before int",
    "Funds": "1 balance int, 2 escrowed int, 3 stake int, 4 locked int, 5 issued int",
    "Record": "3 overturned int, 5 challenges_lost int, 7 seats_lost int",
    "AnswerReply": "1 answer Answer",
    "Answer": "1 receipt Receipt, 2 status int, 3 user hex, 4 server hex, 6 lengths Lengths, 7 collateral int, 8 now int,"
              "9 games GamePage, 10 refunded_by ?hex, 11 audit Audit, 12 pruned int",
    "Receipt": "1 id hex, 2 no int, 3 root hex, 6 price int, 7 claimed_at int, 8 closes int",
    "Lengths": "1 prompt int, 2 output int, 3 steering int",
    "GamePage": "1 items *Game, 2 next ?int",
    "Game": "1 party hex, 2 moves int, 4 verdict Verdict, 5 fees int, 6 serial int, 7 side int, 8 excused int, 9 newest int",
    "Verdict": "1 winner int, 2 by int",
    "Audit": "1 status int, 2 ordered int, 3 price int, 4 auditor ?hex, 7 refunded_by ?hex, 8 forced_by ?hex",
    "StoryReply": "1 story Story",
    "Story": "2 rounds *StoryRound",
    "StoryRound": "5 span Span",
    "Span": "1 interval Interval",
    "Interval": "1 node ?int, 2 start int, 3 end int",
    "TranscriptPage": "1 items *Transcript, 2 next ?int",
    "Transcript": "1 no int, 2 id hex, 3 server hex, 5 task Task, 6 prompt packed, 7 output ints, 8 root hex, 9 closes int",
    "Task": "1 prompt_len int, 2 prompt_root hex, 3 sampling Sampling, 4 stop ints, 5 max_tokens int, 6 steering_len int, 7 salt hex",
    "Sampling": "1 temperature int, 2 top_p int, 3 seed int",
    "DutyPage": "1 items *Duty, 2 next ?int",
    "Duty": "1 no int, 2 interval Interval, 7 prove Nothing, 8 deadline ?int, 11 audit Nothing, 14 assertion int, 15 reply Nothing",
    "Nothing": "",
    "LogPart": "1 entries LogEntries",
    "LogEntries": "1 entries *LogEntry",
    "LogEntry": "2 index int",
    "Bulletin": "1 cursor int, 2 now int, 3 gap int, 4 events *Event",
    "Event": "1 claimed Transcript, 4 dismissed Dismissed, 6 settled Settled, 11 demanded Demanded",
    "Demanded": "1 no int, 7 deadline int",
    "Dismissed": "1 no int, 2 party hex, 3 by int",
    "Settled": "1 no int, 2 id hex, 4 status int",
    "Ack": "2 outcomes Outcomes, 3 refused refusal, 4 elsewhere Nothing",
    "Outcomes": "1 codes ints, 2 details *Detail, 4 assertions ints",
    "Detail": "3 refused refusal",
}
FIELDS = {name: {int(n): (field, kind) for n, field, kind in (part.split() for part in text.split(",") if part)}
          for name, text in SCHEMA.items()}
REFUSALS = {1: "malformed", 4: "busy", 5: "repeated", 7: "not_bonded", 8: "unfunded", 10: "unknown_answer", 14: "late",
            15: "settled", 16: "game_over", 17: "out_of_turn", 18: "bad_proof", 50: "not_admitted"}


def _varint(data, at):
    value = shift = 0
    while True:
        byte = data[at]
        at += 1
        value |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            return value, at


def _fields(data):
    at = 0
    while at < len(data):
        tag, at = _varint(data, at)
        if tag & 7 == 0:
            value, at = _varint(data, at)
        else:
            size, at = _varint(data, at) if tag & 7 == 2 else ({1: 8, 5: 4}[tag & 7], at)
            value, at = data[at:at + size], at + size
        yield tag >> 3, value


def decode(name, data):
    out = {field: [] if kind[0] == "*" or kind == "ints" else {"int": 0, "hex": ""}.get(kind)
           for field, kind in FIELDS[name].values()}
    for number, value in _fields(data):
        if number not in FIELDS[name]:
            continue
        field, kind = FIELDS[name][number]
        base = kind.lstrip("*?")
        if base == "ints":
            at = 0
            while at < len(value):
                item, at = _varint(value, at)
                out[field].append(item)
            continue
        if base == "hex":
            value = value.hex()
        elif base == "refusal":
            value = next((REFUSALS.get(n, f"refusal {n}") for n, _ in _fields(value)), "no reason")
        elif base not in ("int", "packed"):
            value = decode(base, value)
        if kind[0] == "*":
            out[field].append(value)
        else:
            out[field] = value
    return out


def _number(value):
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out) + bytes([value])


def packed(numbers):
    return b"".join(map(_number, numbers))


def field(number, value=b""):
    if isinstance(value, int):
        return _number(number << 3) + _number(value)
    return _number(number << 3 | 2) + _number(len(value)) + value


class Unavailable(OSError):
    """The replica ended the call with no message."""


class TicketedSocket:
    """A TLS socket whose hello follows a ticket. `ticket` makes that from the hello."""

    def __init__(self, plain, context, name, ticket):
        self.plain, self.incoming, self.outgoing = plain, ssl.MemoryBIO(), ssl.MemoryBIO()
        self.close, self.settimeout, self.gettimeout = plain.close, plain.settimeout, plain.gettimeout
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_hostname=name)
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
        hello = self.outgoing.read()
        plain.sendall(ticket(hello) + hello)
        self._drive(self.tls.do_handshake)

    def _drive(self, operation, *args):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return operation(*args)
            if self.outgoing.pending:
                self.plain.sendall(self.outgoing.read())
            if not (more := self.plain.recv(1 << 16)):
                raise ConnectionResetError
            self.incoming.write(more)

    def recv(self, size):
        return self._drive(self.tls.read, size)

    def sendall(self, data):
        self.tls.write(data)
        self.plain.sendall(self.outgoing.read())


class Line:
    """One HTTP/2 connection to one replica, with one call at a time. Any failure closes it.

    It answers pings between calls too, as the protocol asks. If the replica hangs up meanwhile, the next call fails."""

    def __init__(self, address, replica, authority, ticket=None):
        self.address, self.name, self.sock = address, f"replica-{replica}.tollgate.internal", None
        self.tls = ssl.create_default_context(cadata=authority)
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.tls.set_alpn_protocols(["h2"])
        self.ticket = ticket
        if ticket:
            self.tls.set_ecdh_curve("prime256v1")
        self.lock = threading.RLock()  # A call holds it from start to end.
        threading.Thread(target=Line._keep, args=[weakref.ref(self)], daemon=True).start()

    def close(self):
        with self.lock:
            if self.sock:
                self.sock.close()
            self.sock = None

    @staticmethod
    def _keep(reference):
        while not time.sleep(0.25) and (line := reference()):
            if line.lock.acquire(blocking=False):
                try:
                    line._answer_idle()
                finally:
                    line.lock.release()
            del line

    def _answer_idle(self):
        if not self.sock or self.is_dropped:
            return
        timeout = self.sock.gettimeout()
        try:
            self.sock.settimeout(0)
            with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError):
                while more := self.sock.recv(1 << 16):
                    self.buffer += more
                raise ConnectionResetError
            self.sock.settimeout(timeout)
            while len(self.buffer) >= 9 + int.from_bytes(self.buffer[:3], "big"):
                self._next_frame(0)
        except OSError:
            self.is_dropped = True

    def _send(self, *frames):
        self.sock.sendall(b"".join(len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body
                                   for kind, flags, stream, body in frames))

    def _read(self, size, until):
        while len(self.buffer) < size:
            self.sock.settimeout(max(until - time.monotonic(), 0.001))
            if not (more := self.sock.recv(1 << 16)):
                raise ConnectionResetError
            self.buffer += more
        data, self.buffer = self.buffer[:size], self.buffer[size:]
        return data

    def _next_frame(self, until):
        head = self._read(9, until)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        body = self._read(int.from_bytes(head[:3], "big"), until)
        if kind in (4, 6) and not flags & 1:
            self._send((kind, 1, 0, body if kind == 6 else b""))
        if kind == 7:
            raise ConnectionResetError
        return kind, flags, stream, body

    def _connect(self, timeout):
        plain = socket.create_connection(self.address, min(timeout, 2))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        secure = TicketedSocket(plain, self.tls, self.name, self.ticket) if self.ticket else self.tls.wrap_socket(plain, server_hostname=self.name)
        self.sock, self.buffer, self.stream, self.is_dropped = secure, b"", -1, False
        self.sock.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self._send((4, 0, 0, struct.pack(">HI", 4, 1 << 30)), (8, 0, 0, struct.pack(">I", 1 << 30)))

    def messages(self, method, request, timeout, last=True):
        """Yields the replies of one call. `timeout` is for each of them."""
        self.lock.acquire()
        try:
            if not self.sock:
                self._connect(timeout)
            if self.is_dropped:
                raise ConnectionResetError
            self.stream += 2
            headers = {":method": "POST", ":scheme": "https", ":path": f"/tollgate.v1.Judge/{method}",
                       ":authority": self.name, "content-type": "application/grpc", "te": "trailers"}
            block = b"".join(bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers.items())
            message, most = struct.pack(">BI", 0, len(request)) + request, 16384  # HTTP/2's largest frame, by default.
            self._send((1, 4, self.stream, block),
                       *((0, int(last and at + most >= len(message)), self.stream, message[at:at + most]) for at in range(0, len(message), most)))
            data, until = b"", time.monotonic() + timeout
            while True:
                kind, flags, stream, body = self._next_frame(until)
                if stream != self.stream:
                    continue
                data += body if kind == 0 else b""
                while len(data) >= 5 and len(data) >= (end := 5 + int.from_bytes(data[1:5], "big")):
                    message, data = data[5:end], data[end:]
                    yield message
                    until = time.monotonic() + timeout
                if kind == 3 or kind in (0, 1) and flags & 1:
                    return
        except OSError:
            self.close()
            raise
        finally:
            self.lock.release()

    def ask(self, query, timeout=2):
        if replies := list(self.messages("Ask", query, timeout)):
            reply = decode("Reply", replies[0])
            if not reply["missing"]:
                return reply
        raise Unavailable

    def submit(self, batch, timeout):
        for message in self.messages("Submit", field(1, 1) + field(2, batch) + field(4, 41), timeout, last=False):
            self._send((0, 1, self.stream, b""))
            return decode("Ack", message)
        raise Unavailable


_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
_LANES = (0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)
_SHUFFLE = 2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8


def _compress(chain, block, counter, flags):
    m = struct.unpack("<16I", block.ljust(64, b"\0"))
    v = [*struct.unpack("<8I", chain), *_IV[:4], counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(_LANES):
            for word, first, second in (m[2 * i], 16, 12), (m[2 * i + 1], 8, 7):
                v[a] = v[a] + v[b] + word & 0xFFFFFFFF
                x = v[d] ^ v[a]
                v[d] = (x >> first | x << 32 - first) & 0xFFFFFFFF
                v[c] = v[c] + v[d] & 0xFFFFFFFF
                x = v[b] ^ v[c]
                v[b] = (x >> second | x << 32 - second) & 0xFFFFFFFF
        m = [m[i] for i in _SHUFFLE]
    return struct.pack("<8I", *(v[i] ^ v[i + 8] for i in range(8)))


def _blake3(key, data, flags, chunk=0, root=8):
    assert data, "the empty input is not implemented"
    if len(data) > 1024:
        left = 1024 << ((len(data) - 1) // 1024).bit_length() - 1
        halves = _blake3(key, data[:left], flags, chunk, 0) + _blake3(key, data[left:], flags, chunk + left // 1024, 0)
        return _compress(key, halves, 0, flags | 4 | root)
    for at in range(0, len(data), 64):
        key = _compress(key, data[at:at + 64], chunk, flags | (at == 0) | (at + 64 >= len(data)) * (2 | root))
    return key


def derive(context, data):
    return _blake3(_blake3(struct.pack("<8I", *_IV), context.encode(), 32), data, 64)


_P, _L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P


def _add(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % _P, (p[1] + p[0]) * (q[1] + q[0]) % _P
    c, d = 2 * p[3] * q[3] * _D % _P, 2 * p[2] * q[2] % _P
    return (b - a) * (d - c) % _P, (d + c) * (b + a) % _P, (d - c) * (d + c) % _P, (b - a) * (b + a) % _P


_X, _Y = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, _P) % _P
_DOUBLINGS = [(_X, _Y, 1, _X * _Y % _P)]
while len(_DOUBLINGS) < 255:
    _DOUBLINGS.append(_add(_DOUBLINGS[-1], _DOUBLINGS[-1]))


def _times_base(scalar):
    point = 0, 1, 1, 0
    for bit, doubling in enumerate(_DOUBLINGS):
        point = _add(point, doubling) if scalar >> bit & 1 else point
    return _encode(point)


def _encode(point):
    z = pow(point[2], -1, _P)
    return (point[1] * z % _P | (point[0] * z % _P & 1) << 255).to_bytes(32, "little")


@functools.cache
def _negated(public):
    sign, y = divmod(int.from_bytes(public, "little"), 1 << 255)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    x = pow(square, (_P + 3) // 8, _P)
    x = x if x * x % _P == square else x * pow(2, (_P - 1) // 4, _P) % _P
    x = _P - x if x & 1 == sign else x
    return x, y, 1, x * y % _P


@functools.cache
def _multiples(point):
    """For each place in a scalar, the multiple of `point` that each byte there stands for."""
    rows = []
    for _ in range(32):
        rows.append(list(itertools.accumulate([point] * 256, _add, initial=(0, 1, 1, 0))))
        point = rows[-1][256]
    return rows


def is_signed(public, message, signature):
    h = int.from_bytes(hashlib.sha512(signature[:32] + public + message).digest(), "little") % _L
    terms = zip(_multiples(_DOUBLINGS[0]) + _multiples(_negated(public)), signature[32:] + h.to_bytes(32, "little"))
    return _encode(functools.reduce(_add, (row[byte] for row, byte in terms))) == signature[:32]


def withheld(act: bytes) -> bytes:
    """An act as it is signed. One of this rig's step proofs, which show no transition, has a seal in place of its bytes."""
    return act[:91] + b"\1" + derive("tollgate 1 sealed evidence", act[92:]) if act[:1] == b"\4" else act


class Signer:
    """An Ed25519 key for tests. It is not constant-time."""

    def __init__(self, seed):
        digest = hashlib.sha512(seed).digest()
        self.scalar, self.prefix = int.from_bytes(digest[:32], "little") & (1 << 254) - 8 | 1 << 254, digest[32:]
        self.public = _times_base(self.scalar)

    def batch(self, cluster, acts, secret=None):
        body, secret = struct.pack("<I", len(acts)) + b"".join(acts), secret or os.urandom(16)
        signed = body[:4] + b"".join(map(withheld, acts))
        message = derive("tollgate 2 batch", cluster + self.public + signed) + derive("tollgate 2 batch secret hash", secret)[:16]
        return body + secret + self.public + self.sign(message)

    def read_request(self, cluster, no):
        body = struct.pack("<QQ", no, 2**64 - 1)  # the answer, and the log time at which this expires
        return body + self.public + self.sign(derive("tollgate 1 read request", cluster + self.public + body))

    def sign(self, message):
        r = int.from_bytes(hashlib.sha512(self.prefix + message).digest(), "little") % _L
        point = _times_base(r)
        h = int.from_bytes(hashlib.sha512(point + self.public + message).digest(), "little")
        return point + ((r + h * self.scalar) % _L).to_bytes(32, "little")

    def ticket(self, replica, replica_key, hello):
        """What a bonded party sends ahead of its TLS hello."""
        y = int.from_bytes(replica_key, "little") & (1 << 255) - 1
        shared = _x25519(self.scalar, (1 + y) * pow(1 - y, -1, _P) % _P)
        serial = struct.pack("<Q", time.time_ns())
        call = serial + _blake3(struct.pack("<8I", *_IV), hello, 0)
        signature = self.sign(derive("tollgate 1 signed ticket", bytes(32) + self.public + call))
        signed = struct.pack("<Q", replica) + call + signature
        return b"S" + self.public + serial + struct.pack("<H", len(hello)) + _blake3(derive("tollgate 1 ticket", self.public + shared), signed, 16) + signature


def _x25519(scalar, u):
    """The ladder of RFC 7748."""
    low, high = (1, 0), (u, 1)
    for bit in reversed(range(255)):
        (x, z), (x1, z1) = (high, low) if scalar >> bit & 1 else (low, high)
        aa, bb, da, cb = (x + z)**2, (x - z)**2, (x1 - z1) * (x + z), (x1 + z1) * (x - z)
        double, total = (aa * bb % _P, (aa - bb) * (aa + 121665 * (aa - bb)) % _P), ((da + cb)**2 % _P, u * (da - cb)**2 % _P)
        low, high = (total, double) if scalar >> bit & 1 else (double, total)
    return (low[0] * pow(low[1], -1, _P) % _P).to_bytes(32, "little")


def act(kind, *values):
    if kind == "seat":
        return struct.pack("<BQ32sB", 16, values[0], bytes.fromhex(values[1]), values[2])
    if kind == "pick":
        no, _round, segment, assertion, cuts = values
        return struct.pack("<BQIBBI", 2, no, assertion, segment, 0, cuts) + b"\x09" * 16 * cuts
    if kind == "prove":  # A proof of so many zeros, whose statement says that it is bad.
        return struct.pack("<BQI79xI", 4, *values) + bytes(values[2])
    layout = {"challenge": (1, "QB"), "stake": (6, "Q"), "declare": (12, "QI")}[kind]
    return struct.pack("<B" + layout[1], layout[0], *values)


# The test vector of docs/reference/protocol.md.
assert Signer(b"\1" * 32).batch(b"\2" * 32, [act("challenge", 7, 0), act("pick", 7, 0, 3, 2, 1)],
                                bytes.fromhex("48f2aa6394d2d2adf3d83dc6e3dd9003")).hex().endswith("0878c4d2420446105808")
