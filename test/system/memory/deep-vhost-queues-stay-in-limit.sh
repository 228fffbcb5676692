#!/usr/bin/env bash
# N1706: M2, M6: --memory is the most that a node uses, apart from the kernel's buffers and guests' own. No fault is needed.
# A node with --memory 256MiB has the 24 disks that it allows. Each vhost-user-blk guest fills eight queues of QEMU's default length with reads
# of a cold image. The node's own anonymous memory reaches about 340 MiB. The guests are stand-ins that speak the protocol.
# Cause: hasPlace (internal/disk/vhostuser/rings.go) counts 4 KiB for each of 1,024 waiting requests against the same 4 MiB that the disk's
# buffers take. Each has a goroutine and a copy of its chain on top of those buffers, although only MaxRequests (256) can get one.
# CONTROL=1 gives each guest one queue.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
origin A; SIZE=256M pub base; stop A; origin A
"$SB" node --listen 127.0.1.1:7001 --data n1 --memory ${MEM:-256}MiB --no-keep-awake 2>n1.log & PID[1]=$!
wait_for sb status --data n1
for i in $(seq ${VMS:-24}); do "$SB" attach base --vm v$i --data n1 --format vhost-user 2>said || broken attach; done >sockets
sleep 1
cat >guests.py <<'X'
import mmap, os, random, socket, struct, sys, time
QUEUES, SIZE, BASE, keep = int(os.environ.get('QUEUES', 8)), int(os.environ.get('KB', 128)) << 10, 0x7f0000000000, []
for path in open('sockets').read().split():
    s = socket.socket(socket.AF_UNIX); s.connect(path)
    def tell(kind, body, *fds): socket.send_fds(s, [struct.pack('<III', kind, 1, len(body)) + body], fds)
    room = 8 << 20; fd = os.memfd_create('ram'); os.ftruncate(fd, room); ram = mmap.mmap(fd, room); keep += [s, ram]
    tell(2, struct.pack('<Q', 1 << 32 | 1 << 28 | 1 << 9)); tell(5, struct.pack('<IIQQQQ', 1, 0, 0, room, BASE, 0), fd)
    for q in range(QUEUES):
        at = q * 12288
        for i in range(128): # a read into scattered pages, with a table of its own
            table = (1 << 20) + (q * 128 + i) * 4096
            struct.pack_into('<QQ', ram, table + 3000, 0, random.randrange((256 << 20) // SIZE) * SIZE // 512)
            parts = [(table + 3000, 16, 1)] + [((6 << 20) + p * 8192, 4096, 3) for p in range(SIZE // 4096)] + [(table + 3100, 1, 2)]
            for n, part in enumerate(parts): struct.pack_into('<QIHH', ram, table + 16 * n, *part, n + 1)
            struct.pack_into('<QIHH', ram, at + 16 * i, table, 16 * len(parts), 4, 0); struct.pack_into('<H', ram, at + 4100 + 2 * i, i)
        struct.pack_into('<H', ram, at + 4098, 128)
        tell(8, struct.pack('<II', q, 128)); tell(9, struct.pack('<IIQQQQ', q, 0, BASE + at, BASE + at + 8192, BASE + at + 4096, 0))
        e = os.eventfd(1); tell(12, struct.pack('<Q', q), e); os.close(e)
peak = 0
for _ in range(60):
    time.sleep(.1); peak = max(peak, int(open('/proc/%s/status' % sys.argv[1]).read().split('RssAnon:')[1].split()[0]) >> 10)
print(peak)
X
[ "$CONTROL" != 1 ] || export QUEUES=1
peak=$(python3 guests.py ${PID[1]}) && ! grep -q dropped n1.log || broken guests
[ "$peak" -le "${MEM:-256}" ] || wrong "the node took $peak MiB under --memory ${MEM:-256}MiB"
right "the node took $peak MiB"
