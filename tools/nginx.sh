#!/usr/bin/env bash
# Prints the path of an nginx, for the test of deploy/nginx. If there is none, it takes the one
# program out of Debian's package, since installing that would start a web server.
set -euo pipefail

ours=$(cd "$(dirname "$0")/.." && pwd)/.tools/bin/nginx
command -v "$ours" || command -v nginx && exit 0
if ! command -v apt-get >/dev/null; then
    echo "The test of deploy/nginx needs nginx: put it on PATH." >&2
    exit 1
fi
echo "Fetching nginx for the test of its configuration" >&2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
apt-get download -qq nginx >&2 2>/dev/null || { apt-get update -qq && apt-get download -qq nginx; } >&2
dpkg-deb --extract ./*.deb .
install -D -m 755 usr/sbin/nginx "$ours"
echo "$ours"
