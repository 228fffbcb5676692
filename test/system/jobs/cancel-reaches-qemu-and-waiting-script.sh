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
# The keeper reads the command's state once a second. With the next look, the first that began after this call is complete.
watched() {
  local keeper reads; keeper=$(($(ps -o ppid= -p "$command")))
  await 30 grep -q '^State:.S' "/proc/$command/status" || broken "the command does not wait"
  for _ in 1 2; do
    reads=$(grep syscr "/proc/$keeper/io"); await 30 sh -c "! grep -qx '$reads' /proc/$keeper/io" || broken "the keeper does not look"
    sleep 1.1
  done
}
start qemu-system-x86_64 -nodefaults -display none -pidfile pid -drive '{drive}'
catches() { (("0x$(awk '/^SigCgt/ { print $2 }' "/proc/$command/status")" >> 14 & 1)); }
await 30 catches || broken "QEMU"
cancel QEMU
start sh -c 'trap "echo >>got" USR1; trap exit TERM; (trap "" USR1; exec sleep 200) & echo $$ >pid; while :; do wait; done'
watched; kill -USR1 -- "-$job"; await 30 test -s got || wrong "the script missed a signal to its group"
watched; cancel "the script"
[ "$(wc -l <got)" = 1 ] || wrong "the script got a signal to its group twice"
right "the cancel ended both commands"
