#!/usr/bin/env bash
# N668: W7 (a full host can still keep, expire, detach and drain). N540 again, with 60 guests that go on trying to write, 50 times a second.
# The node's half of the reserve is there when `detach --keep` begins. It is soon gone, and the keep fails with "no space left on device", or the drain is not saved.
# The cause was that a guest's new file took each inode that the node had freed, before the node tried again.
# CONTROL=1 has each guest try once.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python inodes.py <<'PY'
small_host(2048); leave_failed_disk()
guests = [connect(attach(f"v{i}")) for i in range(60)]; time.sleep(1); use_up_inodes()
def guest(d):
    time.sleep(random.random() / 50)
    try:
        while d.write(0, b"2" * 4096) and not CONTROL: time.sleep(.02)
    except (OSError, EOFError): pass
for d in guests: threading.Thread(target=guest, args=(d,), daemon=True).start()
keep_and_drain()
PY
