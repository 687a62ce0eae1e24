#!/usr/bin/env bash
# deviations.sh HONEST ALTERED: runs a local cluster of the altered binary beside an honest mirror, which
# must catch each deviation. `testing/planted mirror` builds both.
#
# A rollback and a fork need no altered code, and are in crates/tollgate/tests/market/mirrors.rs.
set -euo pipefail
honest=$1 altered=$2
scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT

# Prints a Python expression of `it`, which is the JSON on stdin.
pick() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
node() { pick "(lambda it: $2)(next(n for n in it['nodes'] if n['name'] == '$1'))" <"$dir/cluster.json"; }
until_true() { for _ in $(seq 600); do "$@" 2>/dev/null && return; sleep 0.2; done; echo "gave up on: $*" >&2; exit 1; }
says() { [[ $(curl -fs "$http/v1/status" | pick "bool($1)") == True ]]; }
is_gone() { ! curl -s "$1/livez" >/dev/null; }

# The variable, who has it, the kind of deviation, what the mirror's status must come to, and whether it is admitted.
run() {
    dir=$scratch/$1-$2
    env $([[ $2 == alone ]] || echo "$1=1") "$altered" up --dir "$dir" --port 0 --cheaters 1 >/dev/null 2>&1 &
    until_true test -e "$dir/cluster.json"
    http=$(node mirror-0 "it['http']")
    # The cluster's own mirror has been altered too, so an honest one takes its port.
    kill -9 "$(node mirror-0 "it['pid']")"
    until_true is_gone "$http"
    "$honest" mirror --cluster "$dir/cluster.toml" --data "$dir/honest" --http "${http#http://}" \
        ${5:+--key "$dir/mirror-0.key"} 2>"$dir/honest.log" &
    if [[ $2 == alone ]]; then
        kill -9 "$(node judge-4 "it['pid']")"
        until_true is_gone "$(node judge-4 "it['http']")"
        env "$1=1" $(node judge-4 "' '.join(it['argv'])") 2>/dev/null &
    fi
    "$honest" ask --dir "$dir" --server cheater-0 hello >/dev/null 2>&1
    until_true says "it['deviation'] and $4"
    evidence=$dir/honest/$(curl -fs "$http/v1/status" | pick "it['deviation']['evidence']")
    kill $(jobs -p)
    wait
    [[ $("$honest" verify --json --dir "$dir" "$evidence" | pick "it['kind']") == "$3" ]]
    printf '%-15s %-6s %7s bytes  %s\n' "$1" "$2" "$(wc -c <"$evidence")" "$("$honest" verify --dir "$dir" "$evidence")"
}

run WRONG_VERDICT all wrong_result "it['stopped']"
run FORGE_AN_ACT all forged_entry "it['stopped']"
run MISSTATE_A_STEP all forged_entry "it['stopped']" admitted
run CREATE_CREDITS all wrong_result "it['stopped']"
run WRONG_VERDICT alone wrong_result "it['deviants'] == [4] and it['verified'] > it['deviation']['entry']"
