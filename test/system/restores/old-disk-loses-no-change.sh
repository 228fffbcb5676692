#!/usr/bin/env bash
# N1540: G1, G2, U4: no confirmed change is lost when one member returns on an old disk. After a restore, a copy that "joins a running farm loses its own log".
# A farm is restored by the manual, accepts the loss, and confirms 60 more moves. One origin then returns on its disk from before the restore. The other origin
# and the witness, which never stopped, throw their logs away and take that one: every move since the restore is gone from all three, and the farm stops.
# Cause: a restore and its pardon begin no new era, so head.compare (raftlog/member/packet.go) and Raft prefer the dead history for its higher term, and
# hasOtherHistory (wake.go) has the followers discard theirs. CONTROL=1 leaves out the restarts between the backup and the restore.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
all() { origin A; origin B; witness; }
move() { for _ in $(seq "$2"); do await 15 sb tag "$1" latest || broken "tag: $(cat said)"; done; }
all; node 1; pub good; pub bad --tag latest; await 10 sb backup --store sA --out backup || broken "backup: $(cat said)"
[ "$CONTROL" = 1 ] || for _ in 1 2 3 4; do stop A B V; all; move bad 1; done # each restart is a term
move bad 1; stop A B V; mv sB old; rm -r sA sV; cp -a backup sA; all; wait_for hosts_up 1
await 15 sb forget --lost-history || broken "accepting the loss"; move good 60; await 20 sb images --check || broken check
stop B; rm -r sB; mv old sB; try_origin B; sleep 8
stop B; rm -r sB; origin B; sleep 5 # the operator takes the old disk out again
"$SB" tags latest >tags 2>said; [ "$(awk 'END { print $3 }' tags)" = bad ] && wrong "the last confirmed move was to good, and the log now ends with: $(tail -n 1 tags); $(cat said)"
await 20 sb export latest out.raw && cmp -s good.raw out.raw || wrong "the tag does not give good: $(cat said)"
right "the moves since the restore stand"
