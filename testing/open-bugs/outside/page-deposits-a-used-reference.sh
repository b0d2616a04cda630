#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
start --block-ms 120 --pages "$VEILPAY_REPO/apps/web/dist"
sdk page-deposits-a-used-reference.mjs
