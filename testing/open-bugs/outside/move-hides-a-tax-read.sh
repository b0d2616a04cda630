#!/usr/bin/env bash
. "$(dirname "$0")/lib/rig.sh"
old() { must "${VEILPAY_OLD:?}" "$@"; }
old up --operators 4 --key-nodes 4 --gateways 2 --pad-scale 0 --block-ms 120
ann=$(vp keygen ann.key --address)
old fund "$(vp keygen boss.key --address)"
old payroll create --year 2027 --federal 20 --state 5 --social 6 --retirement 4 --key boss.key
export VEILPAY_PAYROLL=$(grep -o 'VEILPAY_PAYROLL=0x[0-9a-fA-F]*' last.log | cut -d= -f2)
printf 'address,salary\n%s,4000\n' "$ann" >staff.csv
printf 'address,bonus\n%s,0\n' "$ann" >pay.csv
old payroll fund 100000 --key boss.key
old payroll hire staff.csv --key boss.key
old payroll pay pay.csv --run 1 --period 2027-01 --key boss.key
old down
up 120
sdk move-hides-a-tax-read.mjs
