#!/usr/bin/env bash
# Prints the path of SeaweedFS, the S3 server that a test starts. If there is none, it installs conda-forge's.
set -euo pipefail

VERSION=4.18

home=${XDG_CACHE_HOME:-$HOME/.cache}/veilpay/seaweedfs-$VERSION
PATH=$home/bin:$PATH
command -v weed && exit 0
if ! command -v micromamba >/dev/null; then
    echo "A test needs SeaweedFS: put weed or micromamba on PATH." >&2
    exit 1
fi
echo "Fetching SeaweedFS for a test" >&2
micromamba create -q -y -p "$home" --override-channels -c conda-forge seaweedfs=$VERSION >&2
command -v weed
