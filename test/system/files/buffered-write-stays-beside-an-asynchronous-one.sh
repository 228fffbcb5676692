#!/usr/bin/env bash
# N3262: a buffered write stays while other sectors of its page get asynchronous direct writes and a mapping's stores.
# A direct write's end can drop the page, and a reader fill it again, before the node has the buffered write (internal/diskfile/refills.go).
# CONTROL=1 makes no direct write.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
python3 - <<'END'; code=$?
import ctypes, errno, mmap, os, platform, random, struct, time
WORKERS, SECTORS = 6, 48
file, direct = os.open("fs.raw", os.O_RDWR), os.open("fs.raw", os.O_RDWR | os.O_DIRECT)
setup, submit, wait = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
os.pwrite(file, bytes(SECTORS * 512), 0)
pages, undone, end = mmap.mmap(file, SECTORS * 512), mmap.mmap(-1, 1), time.time() + 60
def work(own):
    libc, queue, sector = ctypes.CDLL(None, use_errno=True), ctypes.c_ulong(), mmap.mmap(-1, 512)
    address, want = ctypes.addressof(ctypes.c_char.from_buffer(sector)), dict.fromkeys(own, bytes(512))
    libc.syscall(setup, 1, ctypes.byref(queue))
    while time.time() < end and not undone[0]:
        at, step = random.choice(own), random.choice(["store", "buffered", "direct", "read", "read", "sync"])
        if step == "read":
            if pages[at:at + 512] != want[at]: undone[0] = 1
        elif step == "sync": pages.flush()
        else:
            want[at] = sector[:] = random.randbytes(512)
            if step == "store": pages[at:at + 512] = want[at]
            elif step == "buffered" or os.environ["CONTROL"] == "1": os.pwrite(file, sector, at)
            else:
                request = ctypes.c_char_p(struct.pack("16xHHIQQQ16x", 1, 0, direct, address, 512, at))
                assert libc.syscall(submit, queue, 1, ctypes.byref(request)) == 1
                while libc.syscall(wait, queue, 1, 1, ctypes.create_string_buffer(32), None) != 1:
                    assert ctypes.get_errno() == errno.EINTR, ctypes.get_errno()  # a pause of the process interrupts the wait
for n in range(WORKERS):
    if not os.fork(): work(range(n * 512, SECTORS * 512, WORKERS * 512)); os._exit(0)
failed = [os.wait()[1] for _ in range(WORKERS)]
exit(1 if any(failed) else 3 * undone[0])
END
[ $code != 3 ] || wrong "a write has read back as its old bytes"
[ $code = 0 ] || broken writer
right "every write has stayed"
