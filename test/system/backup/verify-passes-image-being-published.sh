#!/usr/bin/env bash
# N1656: Promise C15: `verify` checks a live store. Beside ordinary publishes to a sound store, it now and then reports the newest image as
# damaged and repaired ("1 damaged", and in `damaged` with --json), which tells an operator that the disk is losing files.
# Cause: verifyCommand.Run (internal/cli/verify.go) reads the log and then the records, and takes the moment between a name's binding
# and Origin.shelve's writing of its record for a lost record.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A; head -c 64k /dev/urandom >build-0.raw; pub build-0
publishes() { for n in $(seq 400); do head -c 64k /dev/urandom >next.raw; "$SB" publish next.raw --format raw --name "build-$n" >/dev/null 2>&1; [ ! -e enough ] || break; done; }
[ "$CONTROL" = 1 ] || publishes &
end=$((SECONDS + 20)) runs=0
while [ $SECONDS -lt $end ]; do
  runs=$((runs + 1))
  "$SB" verify --store sA --json >said 2>last.log && [ "$(jq '.damaged | length' said)" = 0 ] || { touch enough; wait $!; wrong "run $runs of verify: $(cat said last.log)"; }
done
touch enough; wait $!; right "$runs runs of verify found no damage"
