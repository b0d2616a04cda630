#!/usr/bin/env bash
# Compiles src/ and lab/ into artifacts/<Name>.abi.json and <Name>.bin. These are committed, so
# that building the Rust and TypeScript code needs no Solidity. With --check, fails if they are stale.
set -euo pipefail
cd "$(dirname "$0")"
../tools/install.sh

fresh=$(mktemp -d)
trap 'rm -rf "$fresh"' EXIT
sources=$(find src lab -name '*.sol' | sort)
# shellcheck disable=SC2086
../.tools/bin/forge build --quiet $sources
FOUNDRY_PROFILE=ir ../.tools/bin/forge build --quiet src/apps/Payroll.sol

for source in $sources; do
    for name in $(sed -nE 's/^contract ([A-Za-z0-9_]+).*/\1/p' "$source"); do
        out=$([[ $name == Payroll ]] && echo out/ir || echo out)
        node -e '
            const fs = require("fs"), [from, to] = process.argv.slice(1);
            const { abi, bytecode } = JSON.parse(fs.readFileSync(from));
            // Binding generators stumble over a value type that several contracts share.
            const lines = abi.map((item) => JSON.stringify(item).replaceAll(`:"eint`, `:"bytes32`));
            fs.writeFileSync(`${to}.abi.json`, `[\n${lines.join(",\n")}\n]\n`);
            fs.writeFileSync(`${to}.bin`, bytecode.object.slice(2));
        ' "$out/$(basename "$source")/$name.json" "$fresh/$name"
    done
done

if [[ ${1:-} == --check ]]; then
    diff -rq "$fresh" artifacts || { echo "Stale artifacts: run contracts/artifacts.sh" >&2; exit 1; }
else
    rm -f artifacts/*
    cp "$fresh"/* artifacts/
fi
