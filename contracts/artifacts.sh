#!/usr/bin/env bash
# Compiles src/ and lab/ into artifacts/<Name>.abi.json and <Name>.bin. The network's own contracts also
# get <Name>.runtime: the code that they leave on the ledger, with each immutable as its {name}. These are
# committed, so that building the Rust and TypeScript code needs no Solidity. With --check, fails if they are stale.
set -euo pipefail
cd "$(dirname "$0")"
../tools/install.sh

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
fresh=$work/artifacts
mkdir "$fresh" "$work/compact"
sources=$(find src lab -name '*.sol' | sort)
# shellcheck disable=SC2086
node compact.mjs "$work/compact" $sources &
# All in one build, since the compiler numbers the immutables anew in each.
# shellcheck disable=SC2086
../.tools/bin/forge build --quiet --ast --no-cache --out "$work/out" $sources
wait $!

for source in $sources; do
    for name in $(sed -nE 's/^contract ([A-Za-z0-9_]+).*/\1/p' "$source"); do
        node artifact.mjs "$work/out" "$(basename "$source")" "$name" "$fresh"
    done
done
# All modules of a firm as one interface, and the executor's likewise.
for whole in Firm Executor; do
    node artifact.mjs "$work/out" $whole.sol $whole "$fresh"
    rm "$fresh/$whole.bin" "$fresh/$whole"[A-Z]*.abi.json
done

if [[ ${1:-} == --check ]]; then
    # The address of every existing network's registry depends on these very bytes.
    cmp -s {"$fresh",released/b170554}/AppRegistry.bin || { echo "AppRegistry must stay as it was released" >&2; exit 1; }
    diff -rq "$fresh" artifacts || { echo "Stale artifacts: run contracts/artifacts.sh" >&2; exit 1; }
else
    rm -f artifacts/*
    cp "$fresh"/* artifacts/
fi
