#!/usr/bin/env bash
# N1540: A farm of 0.5.0 is upgraded machine by machine, under a guest that goes on reading. It keeps its whole log and takes changes throughout.
# A member can go back until the last has been upgraded, and is shut out from then on.
. "${LIB:?}/preamble.bash"
release 88dce62a
farm_with_witness $A $B
has_version() { local m; for m in A B V; do grep -q "^{\"version\":$1," s$m/log.json || return; done; }
step=0
works() { step=$((step + 1)); pub rc$step --tag latest
  await 60 "${BIN:-$SB}" images --check || wrong "the check fails at step $step"
  for addr in $A $B; do rm -f out.raw
    "${BIN:-$SB}" export latest out.raw --origins "$addr" >said 2>&1 && cmp -s rc$step.raw out.raw || wrong "step $step: $(cat said)"
  done
  echo "read -P 7 $((step * 2))M 1M" >&3; await 30 has_read $step || wrong "the guest cannot read at step $step: $(cat guest.log)"
}
has_read() { [ "$(grep -c 'read 1048576/1048576' guest.log)" = "$1" ] && ! grep -q fail guest.log; }

BIN=$OLD; witness; origin A; origin B; node 1
head -c 32M /dev/zero | tr '\0' '\7' >base.raw; pub base --tag stable; pub gone; "$OLD" rm gone >said 2>&1 || broken rm
socket=$("$OLD" attach stable --vm guest 2>said) || broken attach
mkfifo orders; qemu-io --image-opts "driver=nbd,server.type=unix,server.path=${socket##*socket=},reconnect-delay=120" <orders >guest.log 2>&1 &
exec 3>orders; works
stop A; BIN=$SB origin A; works
stop B; rm -r sB; BIN=$SB origin B; BIN=$SB works # a new machine joins too
has_version 1 || wrong "the log left 0.5.0's format while the witness had that release"
stop A; origin A; works
unset BIN; stop A; origin A; works
stop V; witness; await 60 has_version 2 || wrong "the log keeps 0.5.0's format"
BIN=$OLD works; stop 1; node 1; works

[ "$("$SB" tags latest | grep -c 'rc[0-9]')" = $step ] || wrong "the tag has lost moves: $("$SB" tags latest)"
exits 1 attach gone --vm late; exits 0 run stable --confirmed -- true
stop V; timeout 20 "$OLD" witness --listen "$V" --store sV --peers "$A,$B,$V" 2>said; grep -q 'format version 2' said || wrong "0.5.0 started on the new log"
rm -r sV; BIN=$OLD witness; exits 0 tag base latest; sleep 2
[ -e sV/state.json ] && wrong "a member of 0.5.0 was given the new log"
right "the farm was upgraded with its log and its guest"
