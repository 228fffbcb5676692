# shellcheck shell=bash
# For the scripts about commits that failed beside 0.3.0.
# cut_off_commit kills a commit once A's catalogue has its name, so that nobody can attach it. A is held from that write until the kill.
name=c1
cut_off_commit() {
  uri=$("${BIN:-$SB}" attach rc1 --vm v --data n1) && qemu-io -f raw -c 'write -P 7 0 64k' "$uri" >/dev/null || broken write
  strace -f -o trace -p "${PID[A]}" -P sA/catalog.json -P "$W/sA/catalog.json" -e trace=/rename -e inject=/rename:signal=STOP 2>strace.log & PID["hold"]=$!
  await 10 grep -q attached strace.log || broken strace
  "${BIN:-$SB}" commit v --name $name --data n1 >commit.log 2>&1 & local commit=$!
  await 20 named || broken "the commit got no name"
  kill -KILL $commit; wait $commit 2>/dev/null; status=$?
  stop hold; kill -CONT "${PID[A]}"; sleep 3
  [ $status != 0 ] && ! timeout 3 "${BIN:-$SB}" attach $name --vm try --data n2 >/dev/null 2>&1 || broken "the commit was not cut off"
}
# named lets A go on after any other write of its catalogue. It looks at the file only while A stands still.
stops=0
named() {
  local now; now=$(grep -c -- '--- SIGSTOP' trace)
  [ "$now" -gt $stops ] && tail -n 1 trace | grep -q 'stopped by' || return 1
  grep -q "\"name\":\"$name\"" sA/catalog.json || { stops=$now; kill -CONT "${PID[A]}"; return 1; }
}
upgrade() { BIN=$SB; stop A; origin A; stop 1 2; node 1; node 2; stop B; origin B; sleep 5; } # that long for the origins to finish the commit, if they would
judge() {
  exits 0 attach rc1 --vm sound --data n2
  uri=$("$SB" attach "$name" --vm peek --data n2 2>attach.log) || right "$(head -n 1 attach.log)"
  qemu-io -r -f raw -c 'read -P 7 0 64k' "$uri" >/dev/null && wrong "the commit exited $status and nobody could attach it. Now another host reads the guest's writes"
  broken "other bytes"
}
