#!/usr/bin/env bash
# Everything that `make test` asks of the contracts: format, lint, tests and fresh artifacts.
set -euo pipefail
cd "$(dirname "$0")"
../tools/install.sh

../.tools/bin/forge fmt --check src lab mock test
# Apart from the tests, since forge would take what it compiles here, which has no code, for their cache.
lint() { FOUNDRY_OUT=cache/lint/out FOUNDRY_CACHE_PATH=cache/lint ../.tools/bin/forge lint --deny warnings "$@"; }
# The older files in that list have casts or calls that are not annotated.
mapfile -t sources < <(find src lab mock -name '*.sol' | grep -vFf ../tools/unlinted-solidity.txt)
lint "${sources[@]}"
FOUNDRY_PROFILE=tests lint test
./artifacts.sh --check
node surface.mjs
../.tools/bin/forge test
