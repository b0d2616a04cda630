#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
up_on_anvil
sdk page-firm-loses-its-sponsor.mjs
