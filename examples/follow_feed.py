#!/usr/bin/env python3
"""Prints every claim and every verdict, knowing nothing of Tollgate but its .proto files.

    pip install grpcio-tools
    python3 examples/follow_feed.py cluster.toml

Needs Python 3.11. docs/reference/protocol.md says what it takes to go on from here to a watcher.
"""

import itertools
import sys
import time
import tomllib
from pathlib import Path

import grpc

sys.path.append(str(Path(__file__).resolve().parent.parent / "crates/wire/proto"))
judge_pb, judge_grpc = grpc.protos_and_services("tollgate/v1/judge.proto")
answer_pb = grpc.protos("tollgate/v1/answer.proto")


def dial(cluster, replica):
    """A certificate names a replica's number, which stays the same when its host changes."""
    trust = grpc.ssl_channel_credentials(cluster["authority"].encode())
    name = ("grpc.ssl_target_name_override", f"replica-{replica}.tollgate.internal")
    return grpc.secure_channel(cluster["replicas"][replica]["parties"], trust, [name])


def bulletins(cluster):
    """The feed, going on at the next replica from the same place whenever one fails."""
    cursor = None
    for replica in itertools.cycle(range(len(cluster["replicas"]))):
        request = judge_pb.FeedRequest(after=cursor, topics={"claims": True, "settlements": True})
        with dial(cluster, replica) as channel:
            try:
                # The deadline is the simplest way to leave a replica that has frozen.
                for bulletin in judge_grpc.JudgeStub(channel).Feed(request, timeout=10):
                    cursor = bulletin.cursor
                    yield bulletin
            except grpc.RpcError:
                pass
        time.sleep(0.1)


def describe(event):
    if event.HasField("claimed"):
        claim = event.claimed
        return f"{claim.id.hex()} claimed: {claim.lengths.prompt} tokens in, {claim.lengths.output} out"
    status = answer_pb.Status.Name(event.settled.status).removeprefix("STATUS_")
    return f"{event.settled.id.hex()} {status.lower().replace('_', ' ')}"


def main(cluster_file):
    for bulletin in bulletins(tomllib.loads(Path(cluster_file).read_text())):
        if bulletin.gap:
            print(f"following from log time {bulletin.now} ms", flush=True)
        for event in bulletin.events:
            print(describe(event), flush=True)


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
