#!/usr/bin/env bash
# Shows that the simulator's checks can fail. Plants each bug in a scratch copy of the source, one at
# a time, and expects a run to break a promise.
#
#     testing/sim/planted/catch.sh [NAME...]     all of them by default
#     testing/sim/planted/catch.sh --check       only that each can still be planted; builds nothing
#
# A patch may name the kind of run that is to catch it; the default is `faults`.
# RUNS is how many runs a bug may survive, and THREADS how many are made at once.
set -euo pipefail
planted=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$planted/../../.." && pwd)
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$root/target/planted}

for patch in "$planted"/*.patch; do
    git -C "$root" apply --check "$patch" || { echo "bring $patch up to date" >&2; exit 2; }
done
[[ ${1:-} != --check ]] || exit 0

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" ls-files -z | tar -C "$root" --null -T - -c | tar -C "$scratch" -xm
cd "$scratch"
# Or git might take a directory above for the root, and pass over every file in a patch.
git init --quiet

(($#)) || set -- $(basename -s .patch "$planted"/*.patch)
missed=0
for bug in "$@"; do
    git apply "$planted/$bug.patch"
    cargo build --quiet -p tollgate-sim --example hunt 2>build.log || { cat build.log >&2; exit 2; }
    kind=$(sed -n 's/^Kind of run: //p' "$planted/$bug.patch")
    "$CARGO_TARGET_DIR/debug/examples/hunt" "${kind:-faults}" "${RUNS:-1000}" "${THREADS:-$(nproc)}" \
        >summary.txt 2>/dev/null || true
    runs=$(tail -n 1 summary.txt | cut -d ' ' -f 1)
    if broken=$(grep -m 1 '^seed .* broke ' summary.txt); then
        printf '%-32s caught in run %-4s %.150s\n' "$bug" "$runs" "${broken#* broke }"
    else
        printf '%-32s MISSED in %s runs\n' "$bug" "$runs"
        missed=1
    fi
    git apply --reverse "$planted/$bug.patch"
done
exit $missed
