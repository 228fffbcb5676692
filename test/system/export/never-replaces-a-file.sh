#!/usr/bin/env bash
# N1582: `export` refuses an existing file, which "is never overwritten", and after exit 0 the file holds the image (docs/publishing.md).
# Two exports of different images to one path both exit 0 and print their own digests, but the file holds only one of the images.
# Cause: export.Write (internal/image/export/export.go) calls CheckFree and then os.Rename, which replaces what has appeared meanwhile.
# Unaided, about one pair in a hundred meets this. Here strace holds the first export's rename or link for two seconds.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A; SIZE=1M; pub one; pub two
calls=rename,renameat,renameat2,link,linkat
strace -f -o trace -e trace=$calls -e inject=$calls:delay_enter=2s "$SB" export one disk.raw >one.log 2>&1 &
first=$!
wait_for grep -q '"disk.raw"' trace
[ "$CONTROL" != 1 ] || wait_for test -e disk.raw
"$SB" export two disk.raw >two.log 2>&1
two=$?
wait $first
one=$?
[ $one = 0 ] || [ $two = 0 ] || { cat one.log two.log; exit 2; }
for name in one two; do
	if [ "${!name}" = 0 ] && ! cmp -s $name.raw disk.raw; then
		wrong "the exports exit $one and $two, and the file of image $name has been replaced by the other"
	fi
done
right "one export was refused"
