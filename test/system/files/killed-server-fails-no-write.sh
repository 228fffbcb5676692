#!/usr/bin/env bash
# N2167, docs/hypervisors.md: if `serve-files` dies while the node runs, the guest goes on.
# The server is killed again and again under large writes. One of them fails with EIO, which is no trouble of the disk's.
# Cause: the kernel fails a request if the reader is killed while pages of its buffer are still being faulted in.
# CONTROL=1 leaves the kills out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=16M pub rc1; node 1
cat >guest.py <<'END'
import concurrent.futures, os, subprocess, sys, time
disk, data = os.open("disk", os.O_RDWR), os.urandom(1 << 20)
holder = subprocess.check_output(["pgrep", "-f", f"^swarmboot hold-files .*--data={os.getcwd()}/n1 "]).strip()
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    for turn in range(40):
        os.fsync(disk)  # so a server runs
        server = int(subprocess.check_output(["pgrep", "-P", holder]))
        writes = [pool.submit(os.pwrite, disk, data, n << 20) for n in range(4)]
        time.sleep(turn / 40000)
        if sys.argv[1] != "1":
            os.kill(server, 9)
            while os.path.exists(f"/proc/{server}"):
                time.sleep(.005)
        for write in writes:
            write.result()
os.fsync(disk)
END
exits 0 run rc1 --file disk -- python3 guest.py "$CONTROL"
right "no write has failed"
