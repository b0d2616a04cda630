#!/usr/bin/env bash
# Shows that the checker can fail. Each patch here plants one bug in a scratch copy of the source, which
# then plays scenarios/squall.toml and must be caught for the violation that the patch names ("Caught as").
# An unpatched copy must come out clean. A bug that no storm would meet names a test instead
# ("Caught by: TEST-PROGRAM TEST"), which must pass without the patch and fail with it.
#
#   testing/mutants/run.sh [name...]      all of them, if none is named
#   testing/mutants/run.sh --check        only that every patch still applies
#
# JOBS storms or tests play at once, and BUILDERS copies of the source compile for the storms.
set -euo pipefail
cd "$(dirname "$0")/../.."
root=$PWD
work=$root/target/mutants
jobs=${JOBS:-$((($(nproc) + 7) / 8))}
builders=${BUILDERS:-$(((jobs + 1) / 2))}
names=("$@")
# By the first folder that each changes, so that undoing one bug and planting the next compile the same crates.
by_folder() { grep '^+++ ' testing/mutants/*.patch | sort -t: -k2 | awk -F'[/.]' '!seen[$3]++ { print $3 }' | tac; }
((${#names[@]})) || mapfile -t names < <(echo unpatched; by_folder)

# Before the first long build: a patch that the source has outgrown must be written anew.
for patch in testing/mutants/*.patch; do
    git apply --check "$patch" || { echo "$patch no longer applies: plant its bug again" >&2 && exit 1; }
done
[[ ${1:-} == --check ]] && exit

tools/install.sh
rm -rf "$work/passes"
mkdir -p "$work/passes" "$work/runs"
# A run that is bound to fail need not wait five minutes for its answers.
{ echo 'drain_s = 45'; cat scenarios/squall.toml; } >"$work/scenario.toml"

# Every build there is of `--workspace`: one package alone would compile the dependencies again, with other features.
enter_copy() {
    export CARGO_TARGET_DIR=$work/$1/target CARGO_INCREMENTAL=1
    local source=$work/$1/source built=$CARGO_TARGET_DIR/debug
    rm -rf "$source"
    mkdir -p "$source"
    # With new dates, since the last run may have been stopped with a bug compiled in.
    git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$source"
    ln -s "$root/.tools" "$source/.tools"
    # The dependencies that the checkout has compiled, and none of our own crates.
    if [[ ! -d $built && -d target/debug/deps ]]; then
        mkdir -p "$built"/{.fingerprint,build,deps}
        for folder in .fingerprint build deps; do
            how=-a
            [[ $folder != deps ]] || how=-al
            find target/debug/$folder -mindepth 1 -maxdepth 1 ! -name '*veilpay*' \
                -exec cp $how -t "$built/$folder" {} +
        done
    fi
    cd "$source"
}

changes_contracts() { grep -q '^+++ b/contracts/' "testing/mutants/$1.patch"; }

plant() {
    [[ $1 == unpatched ]] && return
    patch --quiet --no-backup-if-mismatch -p1 <"testing/mutants/$1.patch"
    if changes_contracts "$1"; then nice -n 19 contracts/artifacts.sh; fi
}

undo() {
    [[ $1 == unpatched ]] && return
    patch --quiet --no-backup-if-mismatch -p1 --reverse <"testing/mutants/$1.patch"
    if changes_contracts "$1"; then cp "$root"/contracts/artifacts/* contracts/artifacts/; fi
}

test_of() {
    [[ $1 == unpatched ]] || sed -n 's/^Caught by: //p' "testing/mutants/$1.patch"
}

# Runs a command once fewer than JOBS others are running.
in_turn() (
    for ((slot = 0; ; slot = (slot + 1) % jobs)); do
        exec 9>"$work/slot-$slot"
        flock --wait 1 9 && break
    done
    "$@" 9>&-
)

try_test() {
    nice -n 19 cargo test --quiet --locked --workspace --test "$1" --no-run 2>&1 || return 0
    in_turn cargo test --locked --workspace --test "$1" -- --exact "$2" 2>&1 || true
}

play() {
    local run=$work/runs/$1
    VEILPAY_BIN=$run/veilpay VEILPAY_COMMIT=$1 "$run/veilpay-lab" bench --scenario "$work/scenario.toml" \
        --report "$run/report.json" --history "$run/history" >"$run/output" 2>&1 || true
    rm "$run/veilpay" "$run/veilpay-lab"
    if testing/mutants/verdict.py "$work" "$1" >&2; then rm -r "$run/history"; fi
}

run_tests() {
    enter_copy tests
    for name in "${for_tests[@]}"; do
        echo "building $name, after $SECONDS s" >&2
        mkdir "$work/runs/$name"
        read -r program test < <(test_of "$name")
        [[ -e $work/passes/$test ]] || try_test "$program" "$test" >"$work/passes/$test"
        plant "$name"
        try_test "$program" "$test" >"$work/runs/$name/output"
        testing/mutants/verdict.py "$work" "$name" >&2 || true
        undo "$name"
    done
}

# Builds yield to storms, since a storm that lacks cores proves nothing.
run_storms() {
    enter_copy "storms-$1"
    for name in "${for_storms[@]}"; do
        local run=$work/runs/$name
        # Whichever builder makes its folder builds it.
        mkdir "$run" 2>/dev/null || continue
        echo "building $name, after $SECONDS s" >&2
        plant "$name"
        if nice -n 19 cargo build --quiet --locked --workspace --bin veilpay --bin veilpay-lab 2>"$run/output"; then
            install --strip "$CARGO_TARGET_DIR"/debug/{veilpay,veilpay-lab} "$run"
            in_turn play "$name" &
        else
            testing/mutants/verdict.py "$work" "$name" >&2 || true
        fi
        undo "$name"
    done
    wait
}

for_tests=() for_storms=()
for name in "${names[@]}"; do
    [[ $name == unpatched || -f testing/mutants/$name.patch ]] || { echo "There is no bug named $name" >&2 && exit 1; }
    rm -rf "$work/runs/$name"
    if [[ -n $(test_of "$name") ]]; then for_tests+=("$name"); else for_storms+=("$name"); fi
done
# A storm is judged beside an unpatched one of the same run, which shows whether the machine had the cores.
if ((${#for_storms[@]})) && [[ " ${names[*]} " != *" unpatched "* ]]; then
    rm -rf "$work/runs/unpatched"
    names=(unpatched "${names[@]}") for_storms=(unpatched "${for_storms[@]}")
fi
if ((${#for_tests[@]})); then run_tests & fi
for ((builder = 0; builder < builders && builder < ${#for_storms[@]}; builder++)); do run_storms $builder & done
# Whatever a failed builder leaves undone has no result, and so fails the verdict.
wait

printf '| Planted bug | Expected | Found | |\n|---|---|---|---|\n'
testing/mutants/verdict.py "$work" "${names[@]}"
