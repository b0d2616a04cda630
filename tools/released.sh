#!/usr/bin/env bash
# tools/released.sh COMMIT
#
# Prints the path of that release's program, which it builds from the history the first time.
set -euo pipefail

commit=$1
program=${XDG_CACHE_HOME:-$HOME/.cache}/veilpay/release-$commit/veilpay
if [[ ! -x $program ]]; then
    echo "Building $commit for a test" >&2
    work=$(mktemp -d)
    trap 'rm -rf "$work"' EXIT
    git -C "$(dirname "$0")/.." archive "$commit" | tar -xC "$work"
    (cd "$work" && cargo build --quiet --locked --release -p veilpay-cli --target-dir target) >&2
    install -D "$work/target/release/veilpay" "$program"
fi
echo "$program"
