#!/usr/bin/env bash
# A backup beside a plain copy that is synced, and a second backup after a release with 4% new. Each starts with nothing of the store in memory.
#   MIB      the store's size (default: 1024)
#   SCRATCH  should be on a disk
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

# publish NAME MIB adds an image that cannot be compressed.
publish() {
	{ head -c 4096 /dev/zero && head -c "$2M" /dev/urandom; } | "$BIN" publish - --format raw --size $((4096 + ($2 << 20))) --name "$1" \
		--store "$dir/store" --origins none --log-level error >/dev/null
}

# cold COMMAND... times a command that makes $dir/out.
cold() {
	rm -rf "$dir/out"
	sync -f "$dir"
	for pack in "$dir"/store/packs/*; do dd if="$pack" iflag=nocache count=0 status=none; done
	seconds "$@"
}

copy() { cp -a "$dir/store/packs" "$dir/out" && sync "$dir"/out/*; }
backup=("$BIN" backup --store "$dir/store" --out "$dir/out")

publish first "${MIB:-1024}"
"${backup[@]}" >/dev/null
mv "$dir/out" "$dir/earlier"
publish next $((${MIB:-1024} / 25 + 1))
for _ in $(runs); do
	echo "cp $(cold copy) s, backup $(cold "${backup[@]}") s, with --reuse $(cold "${backup[@]}" --reuse "$dir/earlier") s"
done
