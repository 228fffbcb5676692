#!/usr/bin/env bash
# N100: `run` passes a cancel on to its command. If TERM went to `run` and all its helpers but not to the command, a QEMU or a waiting script
# that catches it ran on. A waiting script must still get a signal to the whole group only once. CONTROL=1 sends TERM to `run` alone.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
start() {
  rm -f pid; setsid "$SB" run rc1 -- "$@" >job.log 2>&1 & job=$!
  await 30 test -s pid || broken "the job"; command=$(cat pid)
}
tree() { local child; [ "$1" = "$command" ] || { for child in $(pgrep -P "$1"); do tree "$child"; done; echo "$1"; }; }
cancel() {
  mapfile -t targets < <(tree $job); [ "$CONTROL" != 1 ] || targets=("$job")
  kill -TERM "${targets[@]}"
  await 30 test ! -e "/proc/$command" || wrong "$1 runs on after the cancel"
  wait $job && wrong "the job passed"
}
start qemu-system-x86_64 -nodefaults -display none -pidfile pid -drive '{drive}'
catches() { (("0x$(awk '/^SigCgt/ { print $2 }' "/proc/$command/status")" >> 14 & 1)); }
await 30 catches || broken "QEMU"
cancel QEMU
start sh -c 'trap "echo >>got" USR1; trap exit TERM; (trap "" USR1; exec sleep 200) & echo $$ >pid; while :; do wait; done'
sleep 2 # a signal in the instant after the start is always passed on
kill -USR1 -- "-$job"; await 30 test -s got || wrong "the script missed a signal to its group"
sleep 2 # a second copy would have come by now
cancel "the script"
[ "$(wc -l <got)" = 1 ] || wrong "the script got a signal to its group twice"
right "the cancel ended both commands"
