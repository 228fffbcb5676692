#!/usr/bin/env bash
# N3340: while a first image is uploaded, the origin sends some of its pieces to several hosts.
# Cause: hosts hear of an index page before the origin has its pieces, and after a refusal each asks the origin itself.
# Real hosts have been too slow to show it, so this repeats a test on the virtual clock, on crowded cores.
# CONTROL=1 holds the pages back.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
(cd "$SRC" && go test -buildvcs=false -c -o "$W/node.test" ./internal/node) || broken build
seq $((2 * $(nproc))) | xargs -P 0 -I{} ./node.test -test.run FillThemselvesWithOneCopyOfAFirstUpload -test.count 10 -pages-overtake=$((1 - CONTROL)) >test.log 2>&1 &&
	right "each piece left once"
grep -q 'the origin sent' test.log || broken "the test failed for another reason"
wrong "$(grep -m 1 'the origin sent' test.log)"
