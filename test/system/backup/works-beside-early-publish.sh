#!/bin/bash
# N1614: U1: `backup` works "at any time" on a live store.
# While a `publish --early` is uploading, a backup of a sound store exits 75, is named .incomplete, and tells the operator to run `verify`.
# If that publisher is killed, every later backup fails in the same way until somebody removes the name, though no origin has more.
# Cause: internal/origin/offline/backup.go, Folder.checkWhole needs every live image whole, also one that is only bootable (Name.Pending).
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
"$sb" backup --store store --out during; during=$?
kill -9 $publisher 2>/dev/null; wait $publisher 2>/dev/null
sleep 8
"$sb" backup --store store --out after; after=$?
if [ $after != 0 ]; then
	echo "WRONG: backup of a sound store exits $during during an early upload, and $after once its publisher has gone"
	exit 1
fi
echo ok
