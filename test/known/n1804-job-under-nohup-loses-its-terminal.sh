#!/bin/bash
# N1804: a job under nohup that asks on the terminal, as sudo and ssh do, stops for ever.
# Cause: its command is kept out of the terminal's foreground group, which gets the HUP that would end QEMU (N1700).
# CONTROL=1 leaves nohup out.
[ -n "${APART:-}" ] || APART=1 exec unshare --net --mount bash "$0" "$@"
{ ip link set lo up && mount -t tmpfs shm /dev/shm; } || exit 2
PORT=7400
. "$(dirname "$0")/farm.bash"
farm $A; origin A; pub rc1; node 1
wrapper="nohup"; [ "$CONTROL" != 1 ] || wrapper="env --default-signal=HUP"
mkfifo keys; exec 3<>keys; echo secret >&3
script -qec "$wrapper '$SB' run rc1 --data n1 -- sh -c 'echo \$\$ >pid; head -n 1 /dev/tty >answer'" /dev/null <keys >job.log 2>&1 &
await 30 test -s pid || broken "the job"
await 10 grep -q secret answer || { kill -9 -- "-$(cat pid)"; wrong "the job cannot read from its terminal"; }
right "the job has read from its terminal"
