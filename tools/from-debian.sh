#!/usr/bin/env bash
# tools/from-debian.sh FILE PACKAGE...
#
# Prints the path of a program that a test needs. If there is none, it takes that one file out of the
# first of these Debian packages that exists, since installing it would start a server.
set -euo pipefail

file=$1 packages=("${@:2}")
program=$(basename "$file")
ours=$(cd "$(dirname "$0")/.." && pwd)/.tools/bin/$program
command -v "$ours" || command -v "$program" && exit 0
if ! command -v apt-get >/dev/null; then
    echo "A test needs $program: put it on PATH." >&2
    exit 1
fi
echo "Fetching $program for a test" >&2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
fetch() {
    for package in "${packages[@]}"; do apt-get download -qq "$package" && return; done
} >&2
fetch 2>/dev/null || { apt-get update -qq >&2 && fetch; }
dpkg-deb --extract ./*.deb .
install -D -m 755 "$file" "$ours"
echo "$ours"
