#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
up 120
export RELAYER=$(nodes " registrar ")
sdk page-ignores-own-gas.mjs
