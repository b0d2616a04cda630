#!/bin/sh
exec "$(dirname "$0")/lib/run.sh" treasury-keeps-part-of-a-cent
