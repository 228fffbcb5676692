#!/usr/bin/env bash
# N1724: E3: `export` exits 75 after five minutes without progress.
# The only origin's device fails reads for 2 s. `export` gives up at once, exits 1 and calls the image damaged or removed.
# The same command passes just afterwards, and a standalone run outwaits the same fault.
# Cause: afterUpload.Get (cli/export.go) asks again only once, with no pause for a safe image, and direct.ErrNoCopy is not worth a retry.
# CONTROL=1 leaves the fault out.
. "${LIB:?}/preamble.bash"
sick() { # FOLDER: an ext4 whose device fails reads while the file eio exists
	mkdir "$1" fuse && truncate -s 512M device && mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 device || exit 2
	nbdkit -f -U kit.sock --filter=error file device error-pread-rate=100% error-pread-file="$W/eio" 2>/dev/null &
	wait_for test -S kit.sock
	nbdfuse fuse/d --unix kit.sock 2>/dev/null &
	wait_for test -e fuse/d
	mount -o loop fuse/d "$1" && losetup --direct-io=on "$(findmnt -no SOURCE "$1")" || exit 2
}
sick store
name_origins $A; STORE=store origin A; SIZE=8M pub base
sleep 2; sync -f store
find store -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \;
[ "$CONTROL" = 1 ] || touch eio
"$SB" export base first.raw >said 2>&1 & export=$!
sleep 2; rm -f eio
wait $export; code=$?
wait_for "$SB" export base second.raw
cmp -s base.raw second.raw || exit 2
[ $code != 1 ] || wrong "exit 1 for a sound image: $(cat said)"
right "exit $code"
