#!/bin/bash
# N1582: `export` refuses an existing file, which "is never overwritten", and after exit 0 the file holds the image (docs/publishing.md).
# Two exports of different images to one path both exit 0 and print their own digests, but the file holds only one of the images.
# Cause: export.Write (internal/image/export/export.go) calls CheckFree and then os.Rename, which replaces what has appeared meanwhile.
# Unaided, about one pair in a hundred meets this. Here strace holds the first export's rename or link for two seconds.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --net --mount "$0" "$(realpath "$1")"
ip link set lo up || exit 2
SB=$1 W=$(mktemp -d)
trap 'kill -9 $(jobs -pr) 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
cd "$W" || exit 2
echo 'origins = ["127.0.0.1:7000"]' >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/key SWARMBOOT_MONITOR=off
await() { for _ in $(seq 400); do "$@" >/dev/null 2>&1 && return; sleep .05; done; echo "set-up failed: $*"; exit 2; }
"$SB" keygen --out key >/dev/null 2>&1 || exit 2
"$SB" origin --listen 127.0.0.1:7000 --store store 2>origin.log &
await "$SB" images
for name in one two; do
	head -c 1M /dev/urandom >$name.raw
	"$SB" publish $name.raw --format raw --name $name >/dev/null 2>&1 || exit 2
done

calls=rename,renameat,renameat2,link,linkat
strace -f -o trace -e trace=$calls -e inject=$calls:delay_enter=2s "$SB" export one disk.raw >one.log 2>&1 &
first=$!
await grep -q '"disk.raw"' trace
[ "$CONTROL" != 1 ] || await test -e disk.raw
"$SB" export two disk.raw >two.log 2>&1
two=$?
wait $first
one=$?
[ $one = 0 ] || [ $two = 0 ] || { cat one.log two.log; exit 2; }
for name in one two; do
	if [ "${!name}" = 0 ] && ! cmp -s $name.raw disk.raw; then
		echo "WRONG: the exports exit $one and $two, and the file of image $name has been replaced by the other"
		exit 1
	fi
done
echo "right: one export was refused"
