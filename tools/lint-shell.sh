#!/usr/bin/env bash
# Runs ShellCheck on every shell script.
set -euo pipefail
cd "$(dirname "$0")/.."
shellcheck=$(tools/from-debian.sh usr/bin/shellcheck shellcheck)
find . \( -name '.?*' -o -name target -o -name node_modules \) -prune -o -name '*.sh' -print0 |
    xargs -0 "$shellcheck" --severity warning --external-sources --source-path=SCRIPTDIR .ci/run
