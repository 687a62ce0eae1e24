#!/usr/bin/env bash
# Shows that the model checks can fail. Plants each mistake in a scratch copy of the source, one at a
# time, and expects a search to break a promise.
#
#     crates/game-tree/planted/catch.sh [NAME...]     all of them by default
#     crates/game-tree/planted/catch.sh --check       only that each can still be planted; builds nothing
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
git init --quiet

# Prints the first promise that these searches break, and stops at it.
first_broken() {
    local program=$1 search
    for search in $("$program" --list | sed -n 's/: test$//p' | grep -v would_fall); do
        "$program" --exact "$search" --nocapture >search.log 2>&1 && continue
        if broke=$(grep -o -m 1 'broke [A-Za-z]* after [^:]*' search.log); then
            echo "$broke in $search"
            return
        fi
    done
}

(($#)) || set -- $(basename -s .patch "$planted"/*.patch)
missed=0
for mistake in "$@"; do
    git apply "$planted/$mistake.patch"
    grep -q 'src/frontier.rs' "$planted/$mistake.patch" && check=frontier || check=model
    cargo test -p tollgate-game-tree --test "$check" --no-run 2>build.log || { cat build.log >&2; exit 2; }
    broken=$(first_broken "$(sed -n 's/^ *Executable .*(\(.*\))$/\1/p' build.log)")
    printf '%-34s %s\n' "$mistake" "${broken:-MISSED}"
    [[ $broken ]] || missed=1
    git apply --reverse "$planted/$mistake.patch"
done
exit $missed
