#!/usr/bin/env bash
# N2561, promise 5: a file's server was killed, and the next one came only after the node had opened an older copy of the disk's folder.
# The guest then read old bytes. Cause: that server asked whether the disk was whole only if it had missed the node. CONTROL=1 restores nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
stop 1; cp -a n1/vms/vm .; node 1
connected() { "$SB" vms --data n1 --json | jq -e ".[0].clients == $1"; }
kill_server() { local old; old=$(file_server); holder=$(($(ps -o ppid= -p "$old"))); kill -STOP $holder; kill -9 "$old"; await 60 sh -c "! ps -Lo stat= -p $old | grep -v Z"; }
for first in node server; do # the node that stops last knows of no guest
	exec 3<>fs.raw 4<fs.raw; echo -n mine >&3 && sync fs.raw || wrong "a new guest cannot write"
	if [ $first = node ]; then stop 1; kill_server; else kill_server; await 60 connected 0; stop 1; fi
	[ "$CONTROL" = 1 ] || { rm -r n1/vms/vm; cp -a vm n1/vms; }
	node 1 3>&- 4<&-; stop 1; node 1 3>&- 4<&-; kill -CONT $holder
	if timeout -s KILL 100 head -c 4 <&4 >got 2>said; then
		cmp -s got <(echo -n mine) || wrong "the guest read the bytes from before its flushed write, after the $first had ended first"
	else
		[ "$CONTROL" = 0 ] || wrong "the guest has lost a whole disk"
		await 60 test ! -e fs.raw || wrong "the file stays, and does not work"
	fi
	exec 3>&- 4<&-
	[ "$CONTROL" = 1 ] && continue
	await 60 sh -c "! pgrep --ns $$ --nslist net -f '^swarmboot (hold|serve)-files'" || broken "the file's processes stay"
	exits 0 attach rc1 --vm vm --data n1 --file fs.raw --resume
done
right "the guest got no old bytes"
