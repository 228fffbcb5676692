#!/usr/bin/env bash
# N1615: Promises U1 and U2: `backup` works at any time on a live store, and a copy that is not whole exits 75 and stays as `.incomplete`.
# One sector of a pack cannot be read. `verify` repairs that piece from the other origin, and `verify`, `gc` and `images --check` then
# all exit 0. The pack stays in the store for as long as its image does, and from then on every `backup` exits 1 and deletes its copy.
# Cause: Backup.copyFile (internal/image/store/backup.go) copies whole files and gives up at the first read error, and BackUp
# (internal/origin/offline/backup.go) then removes the folder. Nothing rewrites a pack of which under 1/16 is damaged.
. "${LIB:?}/preamble.bash"
SIZE=2M

# The folder fs is an ext4 whose device cannot read the 4 KiB at the offset in the file `bad`.
cat >device.py <<'PY'
import os, socket, struct
disk = os.open('disk.img', os.O_RDWR); server = socket.socket(socket.AF_UNIX); server.bind('device.sock'); server.listen()
conn = server.accept()[0]; take = conn.makefile('rb').read
conn.sendall(b'NBDMAGIC' + struct.pack('>QQI', 0x420281861253, os.fstat(disk).st_size, 5) + bytes(124))
while len(head := take(28)) == 28:
    _, _, kind, handle, at, count = struct.unpack('>IHHQQI', head); error, data = 0, b''
    bad = int(open('bad').read() or -4096)
    if kind == 0 and at - 4096 < bad < at + count: error = 5
    elif kind == 0: data = os.pread(disk, count, at)
    elif kind == 1: os.pwrite(disk, take(count), at)
    elif kind == 2: break
    conn.sendall(struct.pack('>IIQ', 0x67446698, error, handle) + data)
PY
mkdir fs fuse; : >bad; truncate -s 500M disk.img; mkfs.ext4 -q -b 4096 disk.img || broken mkfs
python3 device.py & await 5 test -S device.sock || broken device
nbdfuse fuse/d --unix device.sock 2>/dev/null & await 5 test -e fuse/d || broken nbdfuse
mount -o loop fuse/d fs && losetup --direct-io=on "$(findmnt -no SOURCE fs)" || broken mount

farm $A $B
mkdir fs/store; ln -s fs/store sA; origin A; origin B
head -c 16M /dev/urandom >rc1.raw; pub rc1 --tag latest; pub rc2
"$SB" backup --store sA --out monday >last.log 2>&1 || broken "the first backup"

pack=sA/packs/$(ls -S sA/packs | head -n 1); sync -f fs
block=$(python3 -c 'import fcntl, struct, sys; print(struct.unpack("i", fcntl.ioctl(open(sys.argv[1]), 1, struct.pack("i", 100)))[0])' "$pack") # FIBMAP
if [ "$CONTROL" != 1 ]; then
  echo $((block * 4096)) >bad; dd if="$pack" iflag=nocache count=0 status=none
  ! cat "$pack" >/dev/null 2>&1 || broken "the sector can still be read"
fi
"$SB" verify --store sA --origins $B >verify.log 2>&1 || broken "verify has not repaired the store"
await 15 "$SB" gc && await 15 "$SB" images --check && "$SB" verify --store sA --origins none >last.log 2>&1 || broken "the store is not sound again"

"$SB" backup --store sA --out tuesday >said 2>&1 ||
  wrong "verify and images --check find the store sound, but backup exits $? and leaves $(ls -d tuesday* 2>/dev/null || echo nothing): $(cat said)"
"$SB" verify --store tuesday --origins none >said 2>&1 || wrong "the backup is not whole: $(cat said)"
right "the backup is whole"
