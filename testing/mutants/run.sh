#!/usr/bin/env bash
# Shows that the checker can fail. Each patch here plants one bug in a scratch copy of the source, which
# then plays scenarios/squall.toml and must be caught for the violation that the patch names ("Caught as").
# An unpatched copy must come out clean. A bug that no storm would meet names a test instead
# ("Caught by: TEST-PROGRAM TEST"), which must pass without the patch and fail with it.
#
#   testing/mutants/run.sh [name...]      all of them, if none is named; JOBS storms play at once
#   testing/mutants/run.sh --check        only that every patch still applies
set -euo pipefail
cd "$(dirname "$0")/../.."
root=$PWD
work=$root/target/mutants
jobs=${JOBS:-$((($(nproc) + 7) / 8))}
names=("$@")
# By the first folder that each changes, so that undoing one bug and planting the next compile the same crates.
by_folder() { grep '^+++ ' testing/mutants/*.patch | sort -t: -k2 | awk -F'[/.]' '!seen[$3]++ { print $3 }' | tac; }
((${#names[@]})) || names=(unpatched $(by_folder))

# Before the first long build: a patch that the source has outgrown must be written anew.
for patch in testing/mutants/*.patch; do
    git apply --check "$patch" || { echo "$patch no longer applies: plant its bug again" >&2 && exit 1; }
done
[[ ${1:-} == --check ]] && exit

tools/install.sh
rm -rf "$work/source" "$work/passes"
mkdir -p "$work/source" "$work/passes"
# With new dates, since the last run may have been stopped with a bug compiled in.
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$work/source"
ln -s "$root/.tools" "$work/source/.tools"
cd "$work/source"
# Every build is of `--workspace`: one package alone would compile the dependencies again, with other features.
export CARGO_TARGET_DIR=$work/target CARGO_INCREMENTAL=1

plant() {
    [[ $1 == unpatched ]] && return
    patch --quiet --no-backup-if-mismatch -p1 "${@:2}" <"testing/mutants/$1.patch"
    if grep -q '^+++ b/contracts/' "testing/mutants/$1.patch"; then contracts/artifacts.sh; fi
}

test_of() {
    [[ $1 == unpatched ]] || sed -n 's/^Caught by: //p' "testing/mutants/$1.patch"
}

try_test() {
    cargo test --locked --workspace --test "$1" -- --exact "$2" 2>&1 || true
}

play() {
    local run=$work/runs/$1
    VEILPAY_BIN=$run/veilpay VEILPAY_COMMIT=$1 "$run/veilpay-lab" bench --scenario "$work/scenario.toml" \
        --report "$run/report.json" --history "$run/history" >"$run/output" 2>&1 || true
    rm "$run/veilpay" "$run/veilpay-lab"
    if testing/mutants/verdict.py "$work" "$1" >&2; then rm -r "$run/history"; fi
}

# A run that is bound to fail need not wait five minutes for its answers.
{ echo 'drain_s = 45'; cat scenarios/squall.toml; } >"$work/scenario.toml"

for name in "${names[@]}"; do
    echo "building $name, after $SECONDS s" >&2
    run=$work/runs/$name
    rm -rf "$run"
    mkdir -p "$run"
    if read -r program test < <(test_of "$name"); then
        [[ -e $work/passes/$test ]] || try_test "$program" "$test" >"$work/passes/$test"
        plant "$name"
        try_test "$program" "$test" >"$run/output"
        testing/mutants/verdict.py "$work" "$name" >&2 || true
    else
        plant "$name"
        cargo build --quiet --locked --workspace --bin veilpay --bin veilpay-lab
        cp "$work"/target/debug/{veilpay,veilpay-lab} "$run"
        while (($(jobs -rp | wc -l) >= jobs)); do wait -n; done
        play "$name" &
    fi
    plant "$name" --reverse
done
wait

printf '| Planted bug | Expected | Found | |\n|---|---|---|---|\n'
testing/mutants/verdict.py "$work" "${names[@]}"
