#!/usr/bin/env bash
# N1655: Promise 7: a command that exits 1 has changed nothing. C13: gc deletes nothing if a needed record is unreadable.
# One origin has a damaged record of a live image. A plain `gc` exits 1 and says "nothing was deleted". But it has emptied the trash in
# the log, and the other origin has deleted the removed image's data.
# Cause: originapi/collect.go: collector.free orders the sweep without the dry run that retire makes first, and Client.Collect turns
# an error into exit 75 only if names were removed.
. "${LIB:?}/preamble.bash"
POLL=.05

farm $A $B; origin A; origin B
head -c 8M /dev/urandom >rc1.raw; head -c 1M /dev/urandom >rc2.raw
pub rc1
{ "$SB" publish rc2.raw --format raw --name rc2 && "$SB" rm rc1; } >p.log 2>&1 || broken "publish rc2"
[ "$CONTROL" = 1 ] || printf XXXX | dd of=sB/images/rc2.json bs=1 seek=60 conv=notrunc status=none
stored() { cat s[AB]/packs/* | wc -c; }; before=$(stored)
"$SB" gc --grace 0 >gc.log 2>&1; code=$?
[ $code = 1 ] && [ "$(stored)" -lt "$before" ] && wrong "gc exited 1, and the packs went from $before to $(stored) bytes: $(cat gc.log)"
right "exit $code"
