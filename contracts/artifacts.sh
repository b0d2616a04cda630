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
mkdir "$fresh"
sources=$(find src lab -name '*.sol' | sort)
# All in one build, since the compiler numbers the immutables anew in each.
# shellcheck disable=SC2086
../.tools/bin/forge build --quiet --ast --no-cache --out "$work/out" $sources

for source in $sources; do
    for name in $(sed -nE 's/^contract ([A-Za-z0-9_]+).*/\1/p' "$source"); do
        node artifact.mjs "$work/out" "$(basename "$source")" "$name" "$fresh"
    done
done
# All modules of a firm as one interface.
node artifact.mjs "$work/out" Firm.sol Firm "$fresh"
rm "$fresh/Firm.bin"
for module in "$fresh"/Firm[A-Z]*.abi.json; do rm "$module"; done

if [[ ${1:-} == --check ]]; then
    # Handles, proofs and every existing network depend on the very bytes of these. Only the check
    # refuses a change, since testing/mutants plants bugs in them.
    for name in Executor Decryption AppRegistry; do
        cmp -s {"$fresh",released/b170554}/$name.bin || { echo "$name must stay as it was released" >&2; exit 1; }
    done
    diff -rq "$fresh" artifacts || { echo "Stale artifacts: run contracts/artifacts.sh" >&2; exit 1; }
else
    rm -f artifacts/*
    cp "$fresh"/* artifacts/
fi
