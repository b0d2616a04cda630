#!/usr/bin/env bash
# Everything that `make test` asks of the contracts: format, lint, tests and fresh artifacts.
set -euo pipefail
cd "$(dirname "$0")"
../tools/install.sh

../.tools/bin/forge fmt --check src lab mock test
# The older files in that list have casts or calls that are not annotated.
find src lab mock -name '*.sol' | grep -vFf ../tools/unlinted-solidity.txt | xargs ../.tools/bin/forge lint --deny warnings
FOUNDRY_PROFILE=tests ../.tools/bin/forge lint --deny warnings test
./artifacts.sh --check
node surface.mjs
../.tools/bin/forge test
