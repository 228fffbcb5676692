#!/usr/bin/env bash
# X115: two programs that had both mapped a --file before either's stores were written back could both write to it.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
python3 - <<'END' || wrong "see above"
import mmap, os
def mapped(): return mmap.mmap(os.open("fs.raw", os.O_RDWR), 4096)
def refused(pages):
    try: pages.flush()
    except OSError: return True
first, (ready, say_ready), (stored, say_stored) = mapped(), os.pipe(), os.pipe()
if not os.fork():
    try: second = mapped()
    finally: os.write(say_ready, b".")
    os.read(stored, 1); second[3:6] = b"two"; os._exit(0 if refused(second) else 1)
os.read(ready, 1); first[:3] = b"one"; os.write(say_stored, b".")
assert os.wait()[1] == 0, "a page with two programs' stores was taken"
first[:3] = b"one"
assert refused(first), "the page was taken once the second program had gone"
END
cmp fs.raw rc1.raw || wrong "a refused store is on the disk"
store() { python3 -c 'import mmap, os; pages = mmap.mmap(os.open("fs.raw", os.O_RDWR), 4096); pages[:5] = b"alone"; pages.flush()'; }
await 30 store && [ "$(head -c 5 fs.raw)" = alone ] || wrong "the next program cannot write"
right "the disk has only one program's stores"
