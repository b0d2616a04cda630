#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
up 120
sdk page-refuses-a-0-or-1-wallet.mjs
