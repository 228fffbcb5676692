#!/usr/bin/env bash
# N666: W2, W3, L5 (flushed writes survive a restart; --ttl deletes only an unused disk). Twelve guests start while the data file system has no inodes, which then come back.
# All write and flush, on a healthy host, for longer than their --ttl. The node is stopped with TERM and started. It deletes some of the disks at once, under their connected guests.
# The cause was that a client's marker that could not be made was never made later, so the restarted node took the disk for unused.
# CONTROL=1 leaves the inodes free.
. "${LIB:?}/preamble.bash"
in_python inodes.py <<'PY'
n = small_host(1024); vms = [f"v{i}" for i in range(12)]
sockets = [attach(vm, "--ttl", "8s") for vm in vms]
if not CONTROL: use_up_inodes()
guests = [connect(path) for path in sockets]
for d in guests: d.write(0, b"0" * 4096)  # it may fail
sh("rm -r fs/other")
for second in range(10):
    for d in guests: assert d.write(0, b"1" * 4096) == 0; d.ask(3, 0, 0); assert d.reply()[0] == 0
    time.sleep(1)
n.terminate(); assert n.wait() == 0; n = start(); time.sleep(1)  # a time in which no disk may expire
lost = [vm for vm in vms if not os.path.exists("fs/n/vms/" + vm)]
if lost: wrong(f"{lost} were deleted 2 s after their last flushed write, while their guests ran: " + sp.getoutput("grep -m1 expired n.log"))
assert all(connect(path).read(0, 4096) == (0, b"1" * 4096) for path in sockets); right("every disk has its writes")
PY
