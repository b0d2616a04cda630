#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
must "${VEILPAY_OLD:?}" up --operators 4 --key-nodes 4 --gateways 2 --pad-scale 0 --block-ms 120
must "$VEILPAY_OLD" down
up 120
must vp fund "$(vp keygen ann.key --address)"
must vp token create --test-dollars --key ann.key --json
export VEILPAY_TOKEN=$(field last.log token)
must vp token deposit 1000 --reference first --key ann.key
sdk withdrawal-to-a-founding-contract.mjs
