#!/bin/bash
# N1654: C11, T2: gc frees removed images, or says why each stays.
# An image is removed while `publish --early` uploads it. Once that command has ended, `gc --grace 0` frees none of its 96 MiB, and gives
# no reason. No host or disk exists. The space stays for a day.
# Cause: internal/origin/catalog/shelf.go, Catalog.Plan frees only names that have a record in the store. This one never got a record, so
# store.collection.mark does not retire its pieces, and collection.uploads takes them for an upload that may be repeated.
[ -n "$ISOLATED" ] || ISOLATED=1 exec unshare --net --mount "$0" "$(realpath "$1")"
ip link set lo up
sb=$1 work=$(mktemp -d) pids=() mounts=()
cleanup() {
	kill -9 "${pids[@]}" 2>/dev/null
	wait 2>/dev/null
	cd / && for m in "${mounts[@]}"; do umount -l "$work/$m"; done
	rm -rf "$work"
}
trap 'cleanup 2>/dev/null' EXIT
setup() { echo "set-up failed: $*"; exit 2; }
eventually() { for _ in $(seq 100); do "$@" >/dev/null 2>&1 && return; sleep .2; done; return 1; }
cd "$work" || exit 2
export SWARMBOOT_KEY=$work/key SWARMBOOT_MONITOR=off XDG_CACHE_HOME=$work/xdg
"$sb" keygen --out key >/dev/null 2>&1 || setup keygen
export SWARMBOOT_ORIGINS=127.0.0.1:7400
"$sb" origin --store store --listen 127.0.0.1:7400 2>origin.log & pids+=($!)
head -c 4M /dev/urandom >rc1.raw
head -c 96M /dev/urandom >rc2.raw
eventually "$sb" publish rc1.raw --format raw --name rc1 --tag latest || setup "publish rc1"
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 20ms || setup tc
"$sb" publish rc2.raw --format raw --name rc2 --early >/dev/null 2>publish.log & publisher=$!; pids+=($!)
eventually grep -q '^bootable ' publish.log || setup "publish rc2: $(cat publish.log)"
if [ -n "$CONTROL" ]; then wait $publisher || setup "publish rc2"; fi
"$sb" rm rc2 || setup rm
wait $publisher
for _ in 1 2 3; do sleep 1; "$sb" gc --grace 0 || setup gc; done
kept=$(du -sm store/packs | cut -f1)
if [ "$kept" -gt 16 ]; then
	echo "WRONG: the only image has 4 MiB, and after rm and gc --grace 0 the packs still take $kept MiB"
	exit 1
fi
echo ok
