#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
up 120
sdk reversal-hides-an-auditor.mjs
