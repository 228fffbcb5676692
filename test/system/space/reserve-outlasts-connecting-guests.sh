#!/usr/bin/env bash
# N660: W7 (a full host can still keep, expire, detach and drain). Another program uses up the inodes of the data file system.
# Ten guests whose disks were attached before then connect, and write nothing. After that `detach --keep` fails with "no space left on device", and a drain is not saved.
# The cause was that each guest kept two inodes of the reserve (clients/ and its marker), down to the last part.
# CONTROL=1 has the guests connect before the host fills.
. "${LIB:?}/preamble.bash"
in_python inodes.py <<'PY'
small_host(1024); leave_failed_disk()
sockets = [attach(f"v{i}") for i in range(10)]
if CONTROL: guests = [connect(p) for p in sockets]
time.sleep(1); use_up_inodes()
if not CONTROL: guests = [connect(p) for p in sockets]
keep_and_drain()
PY
