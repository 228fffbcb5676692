#!/usr/bin/env bash
# X51: a job passed although its guest was killed, if `qemu -daemonize` was the first process of a container.
# Containers that wait for their guest, or kill it on purpose, must still pass. CONTROL=1 leaves the broken jobs out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
container=(unshare --pid --fork --mount-proc) qemu=(qemu-system-x86_64 -nodefaults -display none -S)
fails() { exits 1 "$@"; grep -q 'has not passed' said || broken "$(cat said)"; }
if [ "$CONTROL" != 1 ]; then
  fails run rc1 --vm vm --keep-on-failure -- "${container[@]}" "${qemu[@]}" -daemonize -drive '{drive}'
  fails run rc1 --commit rc2 -- sh -c '"$@" -drive "$SWARMBOOT_DRIVE"; true' sh "${container[@]}" "${qemu[@]}" -daemonize
  "$SB" inspect rc2 >/dev/null 2>&1 && wrong "the disk was published"
  exits 0 run rc1 --vm vm --resume -- true
fi
exits 0 run rc1 -- "${container[@]}" "${qemu[@]}" -monitor stdio -drive '{drive}' <<<quit
exits 0 run rc1 -- "${container[@]}" sh -c '"$@" && kill -KILL "$(cat pid)"' sh "${qemu[@]}" -daemonize -pidfile pid -drive '{drive}'
right "only the jobs whose container killed their guest have failed"
