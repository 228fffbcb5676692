#!/usr/bin/env bash
# A guest that gets a tenth of its processor is slow because of the host's processors, and farm says so.
# Other work on the machine can only add to its wait.
. "${LIB:?}/preamble.bash"
. "$LIB/storms.bash"
in_memory sA n1
farm $A; origin A; pub rc1; node 1
processor=$(awk '/^Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
taskset -c "$processor" sh -c 'while :; do :; done' & rival=$!
[ "$(nice)" -le 0 ] || renice --priority 0 -p $rival >/dev/null || broken renice # the tests may have been started with nice
cat >guest.py <<'END'
import nbd, os, sys, time
disk = nbd.NBD()
disk.connect_uri(os.environ["SWARMBOOT_URI"])
os.sched_setaffinity(0, {int(sys.argv[1])})
os.nice(10)
for piece in reversed(range(24)):
    disk.pread(512, piece << 17)
    until = time.monotonic() + 0.5
    while time.monotonic() < until:
        pass
os._exit(0)
END
sb run rc1 -- /usr/bin/python3 guest.py "$processor" || broken "the job failed"
kill $rival
blames rc1 10 processors
grep -q "^slow: .* waited mostly for their hosts' processors; on 127.0.0.1:7405" said || wrong "the host is not named: $(cat said)"
right "farm blames the host's processors"
