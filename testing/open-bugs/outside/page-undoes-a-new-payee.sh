#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
up 120
sdk page-undoes-a-new-payee.mjs
