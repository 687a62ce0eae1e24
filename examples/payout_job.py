#!/usr/bin/env python3
"""Pays each redemption once. Run it on a timer, with TOLLGATE_DIR set to the operator's directory.

    payout_job.py --cursor paid.json -- ./pay.sh

It runs the command with a redemption's id, credits and memo. The command must give the id to the bank as its
idempotency key: if this job is killed just after a payment, it makes that call again. The memo is a stranger's text.

If the command exits with 65, that redemption can never be paid, as with a bad account number. It is added to
CURSOR.unpaid, and the job goes on. Any other failure stops the job, and the next run tries again.
"""

import argparse
import json
import os
import subprocess
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cursor", type=Path, required=True, help="holds the last one that was paid")
    parser.add_argument("--tollgate", default="tollgate", help="the program")
    parser.add_argument("pay", nargs="+", help="the command that pays")
    args = parser.parse_args()
    last = json.loads(args.cursor.read_text()) if args.cursor.exists() else None
    after = last["number"] - 1 if last else 0
    listed = subprocess.check_output([args.tollgate, "operator", "redemptions", "--after", str(after), "--json"])
    redemptions = json.loads(listed)["redemptions"]
    if last and (not redemptions or redemptions.pop(0)["id"] != last["id"]):
        raise SystemExit("redemptions.json lacks the last one that was paid; put back its latest copy")
    for due in redemptions:
        payment = subprocess.run([*args.pay, due["id"], str(due["credits"]), due["memo"]], check=False)
        if payment.returncode == os.EX_DATAERR:
            with Path(f"{args.cursor}.unpaid").open("a") as unpaid:
                print(json.dumps(due), file=unpaid)
        else:
            payment.check_returncode()
        draft = args.cursor.with_suffix(".new")
        draft.write_text(json.dumps(due))
        draft.replace(args.cursor)


if __name__ == "__main__":
    main()
