#!/usr/bin/env bash
# Shows that the checker can fail. Each patch here plants one bug in a scratch copy of the source, which
# then plays scenarios/squall.toml and must be caught for the violation that the patch names. An unpatched
# copy must come out clean. A bug that no storm would meet names a test instead ("Caught by: PACKAGE TEST"),
# which must pass without the patch and fail with it.
#
#   testing/mutants/run.sh [name...]      all of them, if none is named; JOBS runs at once
#   testing/mutants/run.sh --check        only that every patch still applies
set -euo pipefail
cd "$(dirname "$0")/../.."
root=$PWD
work=$root/target/mutants
jobs=${JOBS:-$((($(getconf _NPROCESSORS_ONLN) + 7) / 8))}
names=("$@")
((${#names[@]})) || names=(unpatched $(basename -s .patch testing/mutants/*.patch))

# Before the first long build: a patch that the source has outgrown must be written anew.
for patch in testing/mutants/*.patch; do
    git apply --check "$patch" || { echo "$patch no longer applies: plant its bug again" >&2 && exit 1; }
done
[[ ${1:-} == --check ]] && exit

tools/install.sh
rm -rf "$work/source"
mkdir -p "$work/source"
git ls-files -z --cached --others --exclude-standard | xargs -0 cp -p --parents -t "$work/source"
ln -s "$root/.tools" "$work/source/.tools"
cd "$work/source"
# The last run may have been stopped with a bug compiled in, which cargo would not notice from the dates.
find crates nodes devnet apps testing contracts -type f -exec touch {} +

# A run that is bound to fail need not wait five minutes for its answers.
{ echo 'drain_s = 45'; cat scenarios/squall.toml; } >"$work/scenario.toml"

plant() {
    [[ $1 == unpatched ]] && return
    patch --quiet --no-backup-if-mismatch -p1 "${@:2}" <"$root/testing/mutants/$1.patch"
    if grep -q '^+++ b/contracts/' "$root/testing/mutants/$1.patch"; then contracts/artifacts.sh; fi
}

play() {
    local run=$work/runs/$1
    "$run/veilpay-lab" bench --scenario "$work/scenario.toml" --report "$run/report.json" \
        --history "$run/history" >"$run/output" 2>&1 || true
    rm "$run/veilpay" "$run/veilpay-lab"
}

# Writes down what the test said. A test that is missing, or does not compile, says nothing.
try_test() {
    local output=$1 package=$2 test=$3
    CARGO_TARGET_DIR=$work/target cargo test -p "$package" --tests -- --exact "$test" >"$output" 2>&1 || true
}

for name in "${names[@]}"; do
    echo "building $name" >&2
    rm -rf "$work/runs/$name"
    mkdir -p "$work/runs/$name"
    if [[ $name != unpatched ]] && read -ra test < <(sed -n 's/^Caught by: //p' "$root/testing/mutants/$name.patch"); then
        try_test "$work/runs/$name/unpatched" "${test[@]}"
        plant "$name"
        try_test "$work/runs/$name/output" "${test[@]}"
        plant "$name" --reverse
        continue
    fi
    plant "$name"
    CARGO_TARGET_DIR=$work/target cargo build --quiet -p veilpay-cli -p veilpay-lab
    cp "$work"/target/debug/{veilpay,veilpay-lab} "$work/runs/$name"
    plant "$name" --reverse
    while (($(jobs -rp | wc -l) >= jobs)); do wait -n; done
    VEILPAY_BIN=$work/runs/$name/veilpay VEILPAY_COMMIT=$name play "$name" &
done
wait

python3 - "$root/testing/mutants" "$work/runs" "${names[@]}" <<'PYTHON'
import json, pathlib, re, sys

patches, runs, failed = pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), False
print("| Planted bug | Expected | Found | |\n|---|---|---|---|")
for name in sys.argv[3:]:
    patch, report = patches / f"{name}.patch", runs / name / "report.json"
    if patch.exists() and (named := re.search(r"Caught by: \S+ (\S+)", patch.read_text())):
        said = lambda file: re.findall(rf"test {named[1]} \.\.\. (\w+)", (runs / name / file).read_text())
        verdicts = {("ok", "FAILED"): "caught", ("ok", "ok"): "MISSED"}
        outcomes = (*said("unpatched"), *said("output"))
        verdict = verdicts.get(outcomes, f"NO VERDICT: see {runs / name}")
        failed |= verdict != "caught"
        print(f"| `{name}` | `{named[1]}` fails | {', then '.join(outcomes) or 'nothing'} | {verdict} |")
        continue
    expected = re.search(r"Caught as: (\w+)", patch.read_text())[1] if patch.exists() else None
    if not report.exists():
        found, verdict = {}, f"DID NOT RUN: see {runs / name / 'output'}"
    else:
        report = json.loads(report.read_text())
        found = {kind: n for kind, n in report["violations"].items() if n}
        # Runs that share a machine make each other's stamps late.
        found |= {f"not checked: {gap}": n for gap, n in report["not_checked"].items() if gap != "late_stamp"}
        verdict = ("caught" if expected in found else "MISSED") if expected else ("NOT CLEAN" if found else "clean")
    failed |= verdict not in ("caught", "clean")
    counts = ", ".join(f"{kind} {n}" for kind, n in found.items())
    print(f"| `{name}` | {expected or 'nothing'} | {counts or 'nothing'} | {verdict} |")
sys.exit(failed)
PYTHON
