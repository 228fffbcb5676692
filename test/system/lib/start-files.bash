# shellcheck shell=bash
# The start of the scripts about one image on a host whose folders may be mounts.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --net --mount "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1
W=$(mktemp -d)
cleanup() {
	"$SB" detach v --force --discard; kill -9 $(jobs -pr); wait; cd /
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
"$SB" publish base.raw --format raw --name base >publish.log 2>&1 || { cat publish.log; exit 2; }
