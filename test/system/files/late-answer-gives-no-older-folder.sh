#!/usr/bin/env bash
# N2580, promise 5: as in N2561, but the node was killed between the new server's dial and its question about the guest's age.
# The next run had no disk to judge by, and the server never asked again. CONTROL=1 lets the first run answer.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
stop 1; cp -a n1/vms/vm .; node 1
exec 3<>fs.raw 4<fs.raw; echo -n mine >&3 && sync fs.raw || broken write
stop 1
old=$(file_server); holder=$(($(ps -o ppid= -p "$old"))); kill -STOP $holder; kill -9 "$old"
await 60 sh -c "! ps -Lo stat= -p $old | grep -v Z" || broken "the server stays"
rm -r n1/vms/vm; mv vm n1/vms; node 1 3>&- 4<&-
if [ "$CONTROL" = 0 ]; then
	: >mute; mv mute n1/control.sock # The question waits, as it would for a busy node. A missing socket would be made again.
	kill -CONT $holder
	await 60 sh -c "ls n1/vms/vm/clients | grep -w \$(pgrep --ns $$ --nslist net -f '^swarmboot serve-files')" || broken "the new server does not dial"
	SIG=KILL stop 1
	# This run refuses the disk. A server that is too slow to ask it asks the next, so no timing fails the script.
	mv n1/vms/vm/overlay .; : >n1/vms/vm/overlay; node 1 3>&- 4<&-
	sleep 1
	stop 1; rm n1/vms/vm/overlay; mv overlay n1/vms/vm; node 1 3>&- 4<&-
else
	kill -CONT $holder
fi
if timeout -s KILL 100 head -c 4 <&4 >got 2>said; then
	cmp -s got <(echo -n mine) || wrong "the guest read the bytes from before its flushed write"
fi
await 60 test ! -e fs.raw || wrong "the file stays, and does not work"
right "the guest got no old bytes"
