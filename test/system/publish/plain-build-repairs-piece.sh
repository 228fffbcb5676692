#!/usr/bin/env bash
# X35: I3 (publishing again repairs an image). A build without a C compiler cannot repair a piece that libzstd made, once no origin has it.
# Cause: a piece is named by its compressed bytes, which only libzstd can make again. CONTROL=1 repairs with the first build.
# Open bug.
. "${LIB:?}/preamble.bash"
if [ "$CONTROL" = 1 ]; then cp "$SB" plain; else (cd "$SRC" && CGO_ENABLED=0 go build -buildvcs=false -o "$W/plain" ./cmd/swarmboot) || broken build; fi
"$SB" lab image gen:16MiB >rc1.raw && "$SB" publish rc1.raw --name rc1 --store s >publish.log 2>&1 || broken publish
for pack in s/packs/*.pack; do cp "$pack" copy; dd if=/dev/zero of=copy bs=64k seek=2 count=8 conv=notrunc status=none; mv -f copy "$pack"; done
"$SB" verify --store s >verify.log 2>&1 && broken "no damage"
./plain publish rc1.raw --name rc1 --store s >repair.log 2>&1 && "$SB" verify --store s >verify.log 2>&1 && right "it is repaired"
wrong "$(tail -n 1 repair.log)"
