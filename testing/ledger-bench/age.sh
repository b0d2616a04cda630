#!/usr/bin/env bash
# Makes up an old ledger, and times its start, its speed and an empty replica. See docs/ledger.md.
# Usage: age.sh make DIR IDLE_BLOCKS SLOTS, and then age.sh measure DIR. Each idle block takes a sync, so make it in memory.
set -euo pipefail

built=$(realpath "${BUILT:-$(dirname "$0")/../../target/release}") port=${PORT:-24500} rate=${RATE:-8000}
mkdir -p "$2"
cd "$2"
trap 'stop' EXIT
[[ -e funder.key ]] || "$built/veilpay" keygen funder.key --address >funder

url() { echo "http://127.0.0.1:$((port + $1))"; }
stop() { jobs -pr | xargs -r kill; wait; }
# Takes a folder, a number for its port, and more options.
start() { "$built/veilpay" ledger --data "$1" --listen "127.0.0.1:$((port + $2))" --fund "$(<funder)" --witness-beside "$1/witness" "${@:3}" 2>>"$1.log" & }
timed() {
    local began=$EPOCHREALTIME
    "${@:2}"
    awk "BEGIN { printf \"$1: %.1f s\n\", $EPOCHREALTIME - $began }"
}
ready() { until curl -sf --noproxy '*' -o /dev/null "$(url "$1")/readyz"; do [[ $(jobs -pr) ]] || exit 1; sleep 0.05; done; }
checked() { until curl -s --noproxy '*' "$(url 0)/metrics" | grep -x 'ledger_index_unchecked_ranges 0' >/dev/null; do sleep 0.2; done; }
pay() {
    "$built/veilpay-ledger-bench" --ledger "$(url 0)" --funder funder.key --flat-out --followers 0 --rate "$rate" --seconds 15 2>>load.log |
        sed -n "s/.*\"payments_per_s\": \(.*\),/$1: \1 payments a second/p"
}

if [[ $1 == make ]]; then
    start new 0; ready 0; pay "on a new ledger, while making"; stop
    "$built/veilpay" ledger restore --from new --data old --reached "$3" --witness-beside new/witness >/dev/null
    start old 0; timed "writing $3 idle blocks, and rebuilding the index" ready 0; stop
    "$built/examples/age" old/index old/padded "0x$(printf '8%.0s' {1..40})" "$4"
    rm -r new old/index; mv old/padded old/index
    start old 0; timed "first start, which cuts the index into ranges" ready 0; stop
    exit
fi

start new 0; ready 0; pay new; stop; rm -r new
du -sm old/blocks.log old/index
start old 0; timed ready ready 0; timed "all ranges checked after a further" checked; pay old; stop
start old 0; timed "ready after that load" ready 0; stop

# Replicas that have all lost their consensus logs go on from their blocks.
rm -r old/blocks.end old/blocks.witnessed old/witness; mkdir old/raft; cp -r old twin; sync; echo "the secret of a measurement" >secret
seat=0
for folder in old twin empty; do
    start $folder $seat --seat $seat --secret-file secret --replicas "$(url 0),$(url 1),$(url 2)"
    seat=$((seat + 1))
done
timed "an empty replica is ready" ready 2
du -sm empty/blocks.log empty/index
