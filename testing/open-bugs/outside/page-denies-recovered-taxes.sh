#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
up 120
sdk page-denies-recovered-taxes.mjs
