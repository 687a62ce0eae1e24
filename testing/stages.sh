# Runs commands as stages, side by side, on cores of their own. `testing/run` and `.ci/run` source it
# from the project's root. journal/decisions/ci.md has the measurements behind the shares of cores.

logs=$PWD/target/stages
mkdir -p "$logs"
trap 'trap - INT; kill 0' INT # Ctrl-C does not reach the background jobs of a script.

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
# A smaller machine runs one stage at a time, on all of its cores.
has_cores_to_share=$((${#cores[@]} >= 16))

# A lane is a range of the cores, in 32nds. `beside` is for stages that are small, or that end about when
# the build does. `searches` fill every core, so they start once the tests with deadlines have ended.
# Those tests get twice the cores that they use, so that a slow host does not make them queue.
declare -A lanes=([deadlines]='0 12' [processes]='12 29' [counting]='29 30' [rules]='30 32'
    [libraries]='0 29' [searches]='0 32' [beside]='8 32' [all]='0 32')

# cores_of LANE: prints the lane's cores, one a line.
cores_of() {
    local from=0 to=32 count=${#cores[@]}
    ((!has_cores_to_share)) || read -r from to <<<"${lanes[$1]}"
    local first=$((from * count / 32)) end=$((to * count / 32))
    printf '%s\n' "${cores[@]:first:$((end > first ? end - first : 1))}"
}

# logged NAME COMMAND...: runs the command up to its first failure, with its output in the named log.
logged() {
    (set -e; "${@:2}") </dev/null >"$logs/$1.log" 2>&1 9>&-
}

# stage NAME LANE COMMAND...: runs the command in the background, and prints its result and time.
# The stages of one lane take turns, except in `beside` and `searches`.
stage() {
    local name=$1 lane=$2 lock=$2
    [[ $lane != beside && $lane != searches ]] || lock=$name
    ((has_cores_to_share)) || lock=all
    (
        flock 9
        taskset --pid --cpu-list "$(cores_of "$lane" | paste -sd,)" $BASHPID >/dev/null
        # Bash ignores `set -e` inside a condition, so the command must not run in one.
        set +e
        TIMEFORMAT=%0R\ %0U\ %0S
        times=$({ time logged "$name" "${@:3}"; } 2>&1)
        status=$?
        read -r wall user system <<<"$times"
        ((status)) && result=FAILED || result=ok
        printf '%-6s %-13s %4d s, %5d s of processor  %s\n' $result "$name" "$wall" $((user + system)) \
            "$(sed -n 's/^ *Summary \[.*\] //p' "$logs/$name.log")"
        exit $status
    ) 9>"$logs/$lock.lock" &
    running[$name]=$!
}
declare -A running=()
failed=()

# await NAME...: waits for those of these stages that are running. Fails if one of them does.
await() {
    local name before=${#failed[@]}
    for name; do
        [[ -v running[$name] ]] || continue
        wait "${running[$name]}" || failed+=("$name")
        unset "running[$name]"
    done
    ((${#failed[@]} == before))
}

# Waits for every stage. If any has failed, it shows their logs and exits.
await_all() {
    await "${!running[@]}" || true
    ((${#failed[@]})) || return 0
    local name
    for name in "${failed[@]}"; do
        printf '\n==== %s failed. This is %s:\n' "$name" "$logs/$name.log"
        cat "$logs/$name.log"
    done
    printf '\nFAILED: %s\n' "${failed[*]}"
    exit 1
}

# choose KNOWN CHOSEN...: sets `chosen` to the names given, or to all the known ones if there are none.
choose() {
    local known=$1 name
    chosen=${*:2}
    chosen=${chosen:-$known}
    for name in $chosen; do
        [[ " $known " == *" $name "* ]] || { echo "$name is not one of: $known" >&2; exit 2; }
    done
}
is_chosen() { [[ " $chosen " == *" $1 "* ]]; }

PATH=$PWD/target/nextest/bin:$PATH

# Builds the tests, and notes where they are, so that `nextest` never waits for Cargo.
build_tests() {
    if ! cargo nextest show-config version >/dev/null 2>&1; then
        cargo install --locked --root target/nextest cargo-nextest@0.9.143
    fi
    cargo test --workspace --locked --no-run
    cargo metadata --locked --format-version 1 >"$logs/packages.$$"
    cargo nextest list --workspace --locked --list-type binaries-only --message-format json >"$logs/binaries.$$"
    # Another stage may be reading the old lists.
    mv "$logs/packages.$$" "$logs/packages.json"
    mv "$logs/binaries.$$" "$logs/binaries.json"
}

# nextest COMMAND ARGUMENT...: runs nextest on what `build_tests` built. It fails if it runs no test.
nextest() {
    cargo nextest "$1" --color never --cargo-metadata "$logs/packages.json" \
        --binaries-metadata "$logs/binaries.json" "${@:2}"
}
