#!/usr/bin/env bash
# N1549: Promises V10 and O8: SwarmbootOriginProblem fires if an origin "cannot reach" another, and `images --check` exits 0 only if any one
# origin can be replaced. Two origins cannot reach each other, as after a firewall's change, but both reach the witness, which leads.
# swarmboot_origin_problems stays 0, `farm` says ok, and the check exits 0. Neither can repair or refill the other: an origin whose disk is
# then replaced by the runbook stays empty. Cause: Origin.askOthers (internal/origin/health.go) makes a problem only of a witness that
# does not answer, and leaves origins to the log, which needs no link between two followers. Client.Check (originapi/prove.go) tries none.
. "${LIB:?}/preamble.bash"
SIZE=2M

farm_with_witness $A $B
declare -A GROUP=([A]=61001 [B]=61002) MONITOR=([A]=127.0.0.1:7500 [B]=127.0.0.1:7501) # the firewall tells them apart by their groups
grouped() { AS="setpriv --regid ${GROUP[$1]} --clear-groups" origin "$1" --monitor "${MONITOR[$1]}"; }

# Any member may lead, so the farm is begun again until the witness does.
leader() { grep 'has a leader' V.log | tail -n 1 | grep -o 'leader=[^ ]*' | cut -d= -f2; }
while witness; grouped A; grouped B; await 10 grep -q 'has a leader' V.log; [ "$(leader)" != $V ] && [ $SECONDS -lt 45 ]; do
  SIG=KILL stop A B V; rm -r sA sB sV ./*.log
done
pub rc1 --tag latest; await 20 "$SB" images --check || broken "images --check"

[ "$CONTROL" = 1 ] || nft -f - <<END || broken nft
table inet cut { chain out { type filter hook output priority 0; meta skgid 61001 tcp dport 7401 drop; meta skgid 61002 tcp dport 7400 drop; }; }
END
sleep 20
problems=$(for m in A B; do curl -s "${MONITOR[$m]}/metrics"; done | awk '/^swarmboot_origin_problems / { sum += $2; n++ } END { if (n == 2) print sum }')
[ -n "$problems" ] || broken metrics
timeout 20 "$SB" images --check >last.log 2>&1; check=$?
if [ $check = 0 ]; then
  stop B; rm -r sB; grouped B
  await 15 test -e sB/images/rc1.json || wrong "images --check exited 0 and the origins had $problems problems, but the replaced origin cannot get rc1"
fi
[ "$CONTROL" = 1 ] || [ $check = 0 ] || [ "$problems" != 0 ] || wrong "no origin reports a problem, although they cannot reach each other"
right "the check exited $check, with $problems problems"
