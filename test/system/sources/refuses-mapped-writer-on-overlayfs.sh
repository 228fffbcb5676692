#!/usr/bin/env bash
# N373: I11 (a file that changes while it is read is refused), as N55, but on overlayfs, as in a container. The writer has mapped the image and closed
# its descriptor. publish exits 0, and guests read the old first sector with the new last. Cause: exposeMappedWrites (image/source/writers.go)
# skips the sync if it gets a read file lease. That is on overlayfs's inode, and the mapping holds only the upper file.
. "${LIB:?}/preamble.bash"
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed. CONTROL=1 leaves the trigger out.
# OVERLAY has more options for the overlay, and UPPER those of the file system under it.
farm $A; origin A; MEMORY=256MiB
node 1
# A file system of its own, so that no other program's work cleans the file's pages.
truncate -s 320M fs.img; mkdir fs merged; mkfs.ext4 -q fs.img && mount -t "${UPPER:-ext4}" "$(loop_device fs.img)" fs || broken "no file system"
mkdir fs/{lower,upper,work}; mount -t overlay o -o "${OVERLAY:-}lowerdir=$W/fs/lower,upperdir=$W/fs/upper,workdir=$W/fs/work" merged || broken "no overlayfs"
{ printf old; head -c $((256 * 1024 * 1024 - 6)) /dev/urandom; printf old; } >merged/disk.raw; sync -f fs
# An earlier release: new pieces are read twice, which notices some changes by luck, and known ones only once.
"$SB" publish merged/disk.raw --format raw --name rc0 >/dev/null 2>err || broken "$(cat err)"
cat >writer.py <<'PY'
import mmap, os, subprocess, sys, time
with open("merged/disk.raw", "r+b") as f: disk = mmap.mmap(f.fileno(), 0)
if not os.environ.get("KEEP_FD"): os.closerange(3, 64) # Python keeps a copy, which the mapping does not need
def stamp(word): disk[:3] = word; disk[-3:] = word
stamp(b"old")
if sys.argv[1] == "1": stamp(b"new"); disk.close()
publish = subprocess.Popen(sys.argv[2:])
while not disk.closed and publish.poll() is None:
    if int(open("/proc/%d/io" % publish.pid).read().split()[1]) > len(disk) // 2: stamp(b"new"); break
    time.sleep(0.001)
sys.exit(publish.wait())
PY
for name in rc1 rc2 rc3; do # write-back that happens to fall inside a publish moves the mtime
  if ! python3 writer.py "$CONTROL" "$SB" publish merged/disk.raw --format raw --name $name >/dev/null 2>err; then
    [ "$CONTROL" != 1 ] && ! grep -q Traceback err || broken "$(cat err)"
    echo "refused: $(tail -1 err)"; continue
  fi
  uri=$("$SB" attach $name --vm $name --read-only) && qemu-img convert -f raw -O raw "$uri" seen.raw || broken "cannot read the image"
  seen="$(head -c 3 seen.raw) $(tail -c 3 seen.raw)"
  [ "$seen" = "old new" ] && wrong "publish exited 0 and bound a torn image, with the old first sector and the new last one"
done
echo "no torn image was bound"
