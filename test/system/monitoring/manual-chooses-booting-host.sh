#!/usr/bin/env bash
# N2622: docs/monitoring.md, "Choose a host for a job", has a command that prints the host to use. While every healthy host had a guest
# that was booting, as in any storm, that command printed `null`, because it kept only hosts that are `up`, and not those that are `booting`.
# The command is taken from the page. CONTROL=1 starts no guest.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A; SIZE=64M pub rc1 --tag latest; MEMORY=256MiB node 1 --no-keep-awake --background-rate 1MB/s
ln -s k ci.key
recipe=$(sed -n '/^## Choose a host/,/^## J/s/^    swarmboot /"$SB" /p' "$SRC/docs/monitoring.md" | head -1)
[ -n "$recipe" ] || exit 2
if [ "$CONTROL" != 1 ]; then
	reads=(); for i in $(seq 60); do reads+=(-c "read $((i * 37 % 64))M 4k" -c "sleep 250"); done
	"$SB" run latest -- qemu-io -f raw "${reads[@]}" '{uri}' >job.log 2>&1 &
	wait_for sh -c "'$SB' vms --all | grep -q booting"
fi
wait_for sh -c "'$SB' hosts | grep -q 127.0.0.1:7405"
host=$(eval "$recipe" 2>/dev/null)
if [ "$host" != 127.0.0.1:7405 ]; then
	wrong "the manual's command chose '$host', and the one healthy host has the state $("$SB" hosts --json | jq '.[0].state')"
fi
right "it chose $host"
