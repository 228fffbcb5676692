#!/usr/bin/env bash
# Usage: publish.sh [SIZE]
# Publishes two releases from memory, beside zstd and one SHA-256 pass. Needs jq, zstd, openssl, and 1.5 times SIZE of memory.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

size=${1:-30GB}
publish() { "$BIN" publish "$dir/image" --name "$1" --store "$2" 2>"$dir/log" || { cat "$dir/log" >&2 && false; }; }
stored() { du -sb "$1" | cut -f1; }

"$BIN" lab image "gen:$size" >"$dir/image"
for _ in $(runs); do
	echo "zstd -3 -T0: $(seconds zstd -3 -T0 -qc "$dir/image") s; SHA-256: $(seconds openssl sha256 "$dir/image") s"
	rm -rf "$dir/store"
	echo "first release: $(seconds publish rc1 "$dir/store") s, $(stored "$dir/store") bytes stored"
done

"$BIN" lab image "gen:$size,release=2" >"$dir/image"
for _ in $(runs); do
	cp -al "$dir/store" "$dir/copy"
	echo "next release: $(seconds publish rc2 "$dir/copy") s, $(($(stored "$dir/copy") - $(stored "$dir/store"))) bytes more"
	rm -rf "$dir/copy"
done
