#!/usr/bin/env bash
# Everything that `make test` asks of the contracts: format, tests and fresh artifacts.
set -euo pipefail
cd "$(dirname "$0")"
../tools/install.sh

../.tools/bin/forge fmt --check src lab mock test
./artifacts.sh --check
node surface.mjs
../.tools/bin/forge test
