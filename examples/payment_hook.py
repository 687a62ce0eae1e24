#!/usr/bin/env python3
"""Issues credits when a payment provider says that a buyer has paid.

    export TOLLGATE_DIR=FOLDER_WITH_CLUSTER_TOML HOOK_SECRET=...
    payment_hook.py --key issuer.key

It takes a POST of {"id": "pi_1", "key": "PUBLIC KEY", "credits": 1000}, with the secret as a bearer token. Replace
that check with your provider's own, and serve this behind TLS. It keeps nothing: the judge issues once for each id.
"""

import argparse
import hmac
import json
import os
import subprocess
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

MOST_BYTES = 4096


class Hook(BaseHTTPRequestHandler):
    timeout = 10
    issue: tuple[str, ...]
    authorization: bytes

    def do_POST(self) -> None:
        self.send_response(self.take_payment())
        self.send_header("Content-Length", "0")
        self.end_headers()

    def take_payment(self) -> HTTPStatus:
        length = self.headers.get("Content-Length", "")
        if not length.isdecimal() or int(length) > MOST_BYTES:
            return HTTPStatus.BAD_REQUEST
        body = self.rfile.read(int(length))
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), self.authorization):
            return HTTPStatus.UNAUTHORIZED
        try:
            paid = json.loads(body)
            flags = [f"--add={paid['credits']}", "--reference=" + paid["id"], "--", paid["key"]]
            issued = subprocess.run([*self.issue, *flags], stdout=subprocess.DEVNULL, check=False)
        except (ValueError, KeyError, TypeError):
            return HTTPStatus.BAD_REQUEST
        # A provider repeats a call that has failed, which is safe. The command has logged why.
        return HTTPStatus.NO_CONTENT if issued.returncode == 0 else HTTPStatus.SERVICE_UNAVAILABLE


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--key", required=True, help="the issuer's key file")
    parser.add_argument("--port", type=int, default=8490)
    parser.add_argument("--tollgate", default="tollgate", help="the program")
    args = parser.parse_args()
    if not os.environ.get("HOOK_SECRET"):
        parser.error("set HOOK_SECRET")
    Hook.issue = (args.tollgate, "operator", "issue", "--key", args.key)
    Hook.authorization = f"Bearer {os.environ['HOOK_SECRET']}".encode()
    server = ThreadingHTTPServer(("127.0.0.1", args.port), Hook)
    print(f"http://127.0.0.1:{server.server_port}/", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
