#!/usr/bin/env bash
# Lints every Python file and checks its types. The older ones in tools/unchecked-python.txt are only searched for errors.
set -euo pipefail

RUFF=0.17.9
MYPY=2.5.0

cd "$(dirname "$0")/.."
linters=.tools/ruff-$RUFF-mypy-$MYPY
[[ -x $linters/bin/ruff ]] ||
    python3 -m pip install --quiet --upgrade --disable-pip-version-check --target "$linters" ruff==$RUFF mypy==$MYPY

xargs "$linters/bin/ruff" check --quiet --no-cache --select E9,F <tools/unchecked-python.txt
# The open bugs' scripts are tests, so they need no annotations. Each takes all its names from its rig.
"$linters/bin/ruff" check --quiet --no-cache --select E9,F --ignore F401,F403,F405 testing/open-bugs
files=$(find . \( -name '.?*' -o -name target -o -name node_modules -o -path './testing/open-bugs/*/*' \) -prune -o -name '*.py' -printf '%P\n' |
    { grep -vxFf tools/unchecked-python.txt || true; })
for file in $files; do
    "$linters/bin/ruff" check --quiet --no-cache --select E4,E7,E9,F,B "$file"
    # One at a time, since each is a script that imports its neighbours.
    PYTHONPATH=$linters python3 -m mypy --cache-dir .tools/mypy-cache --no-error-summary \
        --disallow-untyped-defs --follow-imports silent "$file"
done
