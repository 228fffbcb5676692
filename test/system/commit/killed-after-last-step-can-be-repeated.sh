#!/usr/bin/env bash
# N880: a commit whose output takes nothing must not be made, since it could not say so. A repeat then makes it, and a second repeat is harmless.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
"$SB" attach rc1 --vm job >/dev/null || broken attach
mkfifo out; exec 3<>out; dd if=/dev/zero of=out bs=4k oflag=nonblock 2>/dev/null # fills the pipe
"$SB" commit job --name debug >out 2>commit.log & PID[commit]=$!
await 5 "$SB" attach debug --vm peek && wrong "another guest has attached the image of a commit that cannot report"
SIG=KILL stop commit; sleep 2; exits 1 attach debug --vm peek # a time in which the commit must not be made
await 10 "$SB" commit job --name debug || wrong "the repeat fails"
exits 0 commit job --name debug; exits 0 attach debug --vm peek
right "the commit was made only once it could report"
