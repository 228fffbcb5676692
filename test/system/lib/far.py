# Hands each packet that enters the tun device "far" back to it 120 ms later.
import collections, contextlib, fcntl, os, select, struct, time
with contextlib.suppress(PermissionError): os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # a cable waits for no processor
fd, line = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), collections.deque(); fcntl.ioctl(fd, 0x400454ca, struct.pack("16sH", b"far", 0x1001))
while True:
    select.select([fd], [], [], max(0, line[0][0] - time.time()) if line else None)
    try:
        for _ in range(64): line.append((time.time() + .12, os.read(fd, 65536)))
    except BlockingIOError: pass
    while line and line[0][0] <= time.time(): os.write(fd, line.popleft()[1])
