#!/usr/bin/env bash
# tools/timed.sh LOG NAME COMMAND...
#
# Runs one step of `make test`, and adds its time and verdict to LOG.
log=$1 name=$2
"${@:3}"
code=$?
printf '%5d s  %-16s %s\n' $SECONDS "$name" "$( ((code == 0)) && echo passed || echo FAILED)" | tee -a "$log"
exit $code
