#!/usr/bin/env bash
# Prints the path of a Chromium for the browser tests, installing Debian's if there is none.
set -euo pipefail

find_browser() {
    for name in "${CHROMIUM:-}" chromium chromium-browser google-chrome \
        "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"; do
        [[ -n $name ]] && command -v "$name" && return
    done
    return 1
}

find_browser && exit 0
if [[ $EUID != 0 ]] || ! command -v apt-get >/dev/null; then
    echo "The browser tests need Chromium: install it, or set CHROMIUM to its path." >&2
    exit 1
fi
echo "Installing Chromium for the browser tests" >&2
apt-get update -qq >&2
DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends chromium >/dev/null
find_browser
