# shellcheck shell=bash
# For the scripts about commits that failed beside 0.3.0, which this builds.
release 352526e
# cut_off kills commits as soon as A's catalogue has their name, until one is left that nobody can attach. It sets name.
cut_off() {
  uri=$("${BIN:-$SB}" attach rc1 --vm v --data n1) && qemu-io -f raw -c 'write -P 7 0 64k' "$uri" >/dev/null || broken write
  for name in c1 c2 c3 c4 c5 c6; do
    timeout 20 python3 -c "
import os, sys
while sys.argv[1].encode() not in open('sA/catalog.json', 'rb').read(): pass
os.kill(int(open('pid').read()), 9)" "\"name\":\"$name\"" & sleep .3
    bash -c 'echo $$ >pid; exec "$@"' - "${BIN:-$SB}" commit v --name $name --data n1 "$@" >commit.log 2>&1; status=$?; wait $!; sleep 3
    [ $status != 0 ] && ! timeout 3 "${BIN:-$SB}" attach $name --vm "try-$name" --data n2 >/dev/null && return
  done 2>/dev/null
  broken "no commit was cut off in time"
}
upgrade() { BIN=$SB; stop A; origin A; stop 1 2; node 1; node 2; stop B; origin B; sleep 5; } # that long for the origins to finish the commit, if they would
judge() {
  exits 0 attach rc1 --vm sound --data n2
  uri=$("$SB" attach "$name" --vm peek --data n2 2>attach.log) || right "$(head -n 1 attach.log)"
  qemu-io -r -f raw -c 'read -P 7 0 64k' "$uri" >/dev/null && wrong "the commit exited $status and nobody could attach it. Now another host reads the guest's writes"
  broken "other bytes"
}
