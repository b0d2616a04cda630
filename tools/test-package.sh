#!/usr/bin/env bash
# Installs the last commit as a user would, or takes the program in $1. Then follows the README's
# "Use it" in an empty folder, and fetches the pages. It starts a whole network, for about four minutes.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
home=$(mktemp -d)
export PATH=$home/bin:$PATH
trap 'cd "$home"; veilpay down >/dev/null 2>&1 || true; rm -rf "$home"' EXIT
if [[ $# -gt 0 ]]; then
    install -D "$1" "$home/bin/veilpay"
else
    cargo install --quiet --locked --git "file://$root" --rev "$(git -C "$root" rev-parse HEAD)" --root "$home" veilpay-cli
fi

cd "$home"
# After each block, the reader runs the `export` line that was printed.
sed -n '/^## Use it/,/^## [^U]/p' "$root/README.md" | sed -n '/^```sh/,/^```/p' |
    sed '/^make/d; s/^```sh/{/; s/^```/} >>said.txt 2>\&1; eval "$(grep "^ *export " said.txt)"/' >readme.sh
bash -e readme.sh || { cat said.txt; exit 1; }
# 37.2% of a salary of 4,200 and a bonus of 150 is withheld.
grep -q 'Net.*\$2,731\.80' said.txt

pages=$(veilpay up --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["pages"])')
script=$(curl -fsS "$pages/" | grep -om1 '/assets/[^"]*\.js')
curl -fsS -o /dev/null -w '%{content_type}' "$pages$script" | grep -q javascript
echo "The package works."
