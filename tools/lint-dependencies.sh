#!/usr/bin/env bash
# Checks the crates' licences and sources against deny.toml. Advisories need a database from GitHub, so they are left
# to `cargo deny check advisories`.
set -euo pipefail

VERSION=0.19.0

cd "$(dirname "$0")/.."
home=${XDG_CACHE_HOME:-$HOME/.cache}/veilpay/cargo-deny-$VERSION
PATH=$PATH:$home/bin
if ! command -v cargo-deny >/dev/null; then
    if command -v micromamba >/dev/null; then
        micromamba create -q -y -p "$home" -c conda-forge cargo-deny=$VERSION >/dev/null
    else
        cargo install cargo-deny --version $VERSION --locked --debug --root "$home"
    fi
fi
cargo-deny --locked check bans licenses sources
