#!/usr/bin/env bash
# Prints the path of a promtool, for the test of the alert rules. If there is none, it takes the
# one program out of Debian's package, since installing that would start a Prometheus server.
set -euo pipefail

ours=$(cd "$(dirname "$0")/.." && pwd)/.tools/bin/promtool
command -v "$ours" || command -v promtool && exit 0
if ! command -v apt-get >/dev/null; then
    echo "The test of the alert rules needs promtool, which comes with Prometheus: put it on PATH." >&2
    exit 1
fi
echo "Fetching promtool for the test of the alert rules" >&2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
# Newer releases have a package for it alone.
fetch() { apt-get download -qq promtool 2>/dev/null || apt-get download -qq prometheus; } >&2
fetch 2>/dev/null || { apt-get update -qq >&2 && fetch; }
dpkg-deb --extract ./*.deb .
mkdir -p "$(dirname "$ours")"
install -m 755 usr/bin/promtool "$ours"
echo "$ours"
