#!/usr/bin/env bash
# N1540: G1, G4, U4: tags and changes work when one of three members returns on an old disk. After a restore, a copy that "joins a running farm loses its own log".
# A farm is restored by the manual, and accepts the loss. One origin then returns on its disk from before the restore, which has a longer log. It is elected,
# and can commit nothing: with all three up, every tag lookup and change exits 75 with "a member or its disk is slow", for as long as it runs.
# Cause: a restore begins no new era, so Raft meets two committed histories. The followers can take no entry of the leader's, and hasOtherHistory
# (raftlog/member/wake.go) notices only a shorter log or an equal commit index. CONTROL=1 leaves out the restarts between the backup and the restore.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
all() { origin A; origin B; witness; }
move() { for _ in $(seq "$2"); do await 15 sb tag "$1" latest || broken "tag: $(cat said)"; done; }
all; node 1; pub good; pub bad --tag latest; await 10 sb backup --store sA --out backup || broken "backup: $(cat said)"
[ "$CONTROL" = 1 ] || for _ in 1 2 3 4; do stop A B V; all; move bad 1; done # each restart is a term
move bad 15; stop A B V; mv sB old; rm -r sA sV; cp -a backup sA; all; wait_for hosts_up 1
await 15 sb forget --lost-history || broken "accepting the loss"; move good 1; await 20 sb images --check || broken check
stop B; rm -r sB; mv old sB; try_origin B; sleep 5
await 30 sb attach latest --data n1 --vm job || wrong "all three members are up, and a job cannot start: $(head -n 1 said)"
grep -q 'stands on good' said || wrong "$(cat said)"
right "the farm goes on"
