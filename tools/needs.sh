#!/usr/bin/env bash
# tools/needs.sh PATTERN PACKAGE
#
# Installs a Debian package that a test needs, unless a file matches the pattern.
set -euo pipefail

compgen -G "$1" >/dev/null && exit 0
if [[ $EUID != 0 ]] || ! command -v apt-get >/dev/null; then
    echo "A test needs $2: install it." >&2
    exit 1
fi
echo "Installing $2 for a test" >&2
apt-get update -qq >&2
DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$2" >/dev/null
