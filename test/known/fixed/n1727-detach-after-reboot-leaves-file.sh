#!/bin/bash
# H10: the file goes when its disk is deleted or kept.
# After a restart of the host, `detach` exits 0 and leaves a short text file at the path, which a script takes for the disk. An emulated host showed it
# after a real restart; here the server is killed and its mount taken away, as a restart does.
# Cause: diskpath.Remove finds a disk's files only among the mounts. CONTROL=1 leaves the restart out. Needs FUSE.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --net --mount "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1
W=$(mktemp -d)
cleanup() {
	"$SB" detach v --force --discard; kill -9 $(jobs -p); wait; cd /
	grep -o " $W/[^ ]* " /proc/mounts | tac | xargs -rn1 umount -l; rm -rf "$W"
}
trap 'cleanup >/dev/null 2>&1' EXIT
cd "$W" || exit 2
echo 'origins = ["127.0.0.1:7000"]' >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/key SWARMBOOT_MONITOR=off SWARMBOOT_DATA=$W/fs/n TMPDIR=$W
await() { for _ in $(seq 400); do "$@" >/dev/null 2>&1 && return; sleep .05; done; echo "set-up failed: $*"; exit 2; }
node() { "$SB" node --listen 127.0.0.1:7001 --memory 256MiB --no-keep-awake "$@" 2>>node.log & NODE=$!; await "$SB" status; }
"$SB" keygen --out key >/dev/null 2>&1 || exit 2
"$SB" origin --listen 127.0.0.1:7000 --store store 2>origin.log &
await "$SB" images
head -c 8M /dev/urandom >base.raw
"$SB" publish base.raw --format raw --name base >/dev/null 2>&1 || exit 2
node
"$SB" attach base --vm v --file disk.raw >/dev/null || exit 2
if [ "$CONTROL" != 1 ]; then
	kill $NODE; wait $NODE
	{ kill -9 $(pgrep -f "(hold|serve)-files.*--data=$W/") && umount disk.raw; } || exit 2
	node
fi
"$SB" detach v >/dev/null || exit 2
sleep 1
[ ! -e disk.raw ] || { echo "WRONG: disk.raw remains: $(cat disk.raw)"; exit 1; }
echo "right: the file has gone"
