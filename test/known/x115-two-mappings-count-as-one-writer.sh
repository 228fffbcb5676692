#!/bin/bash
# X115: two programs that have both mapped a --file before either's stores were written back can both write to it.
# Cause: they share the kernel's pages, which it writes back in the name of one. CONTROL=1 has the first sync before the second opens the file.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
{ ip link set lo up && mount -t tmpfs shm /dev/shm; } || exit 2
PORT=7400
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/farm.bash"
farm $A; origin A; pub rc1; node 1
. "$SRC/test/known/file.bash"
python3 - <<'END' || broken writers
import mmap, os
def mapped(): return mmap.mmap(os.open("fs.raw", os.O_RDWR), 4096)
first, (ready, say_ready), (stored, say_stored) = mapped(), os.pipe(), os.pipe()
if os.environ.get("CONTROL") == "1": first[:3] = b"one"; first.flush()
if not os.fork():
    try: second = mapped()
    finally: os.write(say_ready, b".")
    os.read(stored, 1); second[3:6] = b"two"; second.flush(); os._exit(0)
os.read(ready, 1); first[:3] = b"one"; os.write(say_stored, b"."); os.wait()
END
[ "$(head -c 6 fs.raw)" != onetwo ] || wrong "both programs have written"
right "one program has written"
