#!/bin/bash
# N1724: E3: `export` exits 75 after five minutes without progress.
# The only origin's device fails reads for 2 s. `export` gives up at once, exits 1 and calls the image damaged or removed.
# The same command passes just afterwards, and a standalone run outwaits the same fault.
# Cause: afterUpload.Get (cli/export.go) asks again only once, with no pause for a safe image, and direct.ErrNoCopy is not worth a retry.
# CONTROL=1 leaves the fault out. Needs FUSE, loop devices, nbdkit and nbdfuse.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --net --mount "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1
W=$(mktemp -d)
cleanup() {
	"$SB" detach v --force --discard; kill -9 $(jobs -pr); wait; cd /
	grep -o " $W/[^ ]* " /proc/mounts | tac | xargs -rn1 umount -l; rm -rf "$W"
}
trap 'cleanup >/dev/null 2>&1' EXIT
cd "$W" || exit 2
echo 'origins = ["127.0.0.1:7000"]' >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/key SWARMBOOT_MONITOR=off SWARMBOOT_DATA=$W/fs/n TMPDIR=$W
await() { for _ in $(seq 400); do "$@" >/dev/null 2>&1 && return; sleep .05; done; echo "set-up failed: $*"; exit 2; }
node() { "$SB" node --listen 127.0.0.1:7001 --memory 256MiB --no-keep-awake "$@" 2>>node.log & NODE=$!; await "$SB" status; }
sick() { # FOLDER: an ext4 whose device fails reads while the file eio exists
	mkdir "$1" fuse && truncate -s 512M device && mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 device || exit 2
	nbdkit -f -U kit.sock --filter=error file device error-pread-rate=100% error-pread-file="$W/eio" 2>/dev/null &
	await test -S kit.sock
	nbdfuse fuse/d --unix kit.sock 2>/dev/null &
	await test -e fuse/d
	mount -o loop fuse/d "$1" && losetup --direct-io=on "$(findmnt -no SOURCE "$1")" || exit 2
}
sick store
"$SB" keygen --out key >/dev/null 2>&1 || exit 2
"$SB" origin --listen 127.0.0.1:7000 --store store 2>origin.log &
await "$SB" images
head -c 8M /dev/urandom >base.raw
"$SB" publish base.raw --format raw --name base >/dev/null 2>&1 || exit 2
sleep 2; sync -f store
find store -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \;
[ "$CONTROL" = 1 ] || touch eio
"$SB" export base first.raw >said 2>&1 & export=$!
sleep 2; rm -f eio
wait $export; code=$?
await "$SB" export base second.raw
cmp -s base.raw second.raw || exit 2
[ $code != 1 ] || { echo "WRONG: exit 1 for a sound image: $(cat said)"; exit 1; }
echo "right: exit $code"
