#!/usr/bin/env bash
# N540: W7 (a full host can still keep, expire, detach and drain). Another program uses up the inodes of the data file system.
# Ten guests then make their first write. After that `detach --keep` fails with "no space left on device", and a drain is not saved. 0.3.0 fails the writes, and does both.
# The cause: since N303's fix, head (internal/disk/overlay/write.go) and acknowledge make a guest's segments and watermarks from the node's reserve
# of 16 files (internal/node/records/reserve.go). They keep those inodes, and nothing leaves a part for the node's own records.
# CONTROL=1 leaves out the guests' writes.
. "${LIB:?}/preamble.bash"
in_python inodes.py <<'PY'
small_host(1024); leave_failed_disk()
guests = [connect(attach(f"v{i}")) for i in range(10)]; time.sleep(1); use_up_inodes()
errors = [] if CONTROL else [d.write(0, b"2" * 4096) for d in guests]
keep_and_drain(f"writes gave {errors}, ")
PY
