#!/bin/bash
# E1, promise 7: `export` needs no root, and a command that exits 1 has changed nothing.
# No fault. In a drop folder, which its user may write to but not list, `export` writes the whole file, gives it its name and exits 1. A repeat says that it exists.
# Cause: export.Write (image/export/export.go) opens the folder, to sync it, only after the rename. With CONTROL=1 the folder is readable.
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
mode=733; [ "$CONTROL" != 1 ] || mode=777
{ mkdir -m $mode drop && cp "$SB" swarmboot && chmod 755 . swarmboot && chmod 644 sb.toml && install -m 600 -o 65534 key theirs; } || exit 2
setpriv --reuid 65534 --regid 65534 --clear-groups ./swarmboot export base drop/out.raw --config sb.toml --key theirs >said 2>&1; code=$?
if [ $code != 0 ] && [ -e drop/out.raw ]; then echo "WRONG: exit $code, and the file is there: $(cat said)"; exit 1; fi
[ $code = 0 ] || grep -q drop said || exit 2
echo "right: exit $code"
