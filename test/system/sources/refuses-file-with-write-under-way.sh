#!/usr/bin/env bash
# N1143: I11: one large direct write to another user's file is under way on a slow disk when `publish` starts.
# The name is bound to an image that is part new and part old.
# Cause: a write moves the file's times only as it begins.
# CONTROL=1 waits for the write. OWN=1 leaves the file the publisher's. LOOP=1 publishes a loop device of it.
. "${LIB:?}/preamble.bash"
group=/sys/fs/cgroup/blkio/${W##*/} source=fs/rc1.raw
trap 'wait; rmdir "$group"' EXIT # control groups belong to the whole machine
head -c 32M /dev/urandom >old.raw; head -c 32M /dev/urandom >new.raw; truncate -s 100M disk
{ mkdir fs "$group" && mkfs.ext4 -q disk && mount "$(loop_device disk)" fs; } || broken mount
dd if=old.raw of=fs/rc1.raw bs=1M oflag=direct conv=fsync status=none; [ "${OWN:-}" ] || chown 65534 fs/rc1.raw
at=$(filefrag -v -b1 fs/rc1.raw | awk '$1 == "0:" { print $4 + 0 }')
for limit in write:4 read:16; do
  echo "$(mountpoint -d fs) $((${limit#*:} << 20))" >"$group/blkio.throttle.${limit%:*}_bps_device" || broken throttle
done
if [ "${LOOP:-}" ]; then # slow too, so that the write goes on during the publish
  { source=$(loop_device --read-only fs/rc1.raw) && echo "$(mountpoint -x "$source") $((32 << 20))" >"$group/blkio.throttle.read_bps_device"; } || broken losetup
fi
slowly() { echo $BASHPID >"$group/cgroup.procs" && exec setpriv --bounding-set -lease "$@"; }
# The publisher cannot see the writer's process, so only its readings can show the write.
digest() { slowly unshare -pf --mount-proc "$SB" publish "$1" --format raw --name "$2" --store store 2>>publish.log | tail -n 1; }
old=$(digest old.raw old) new=$(digest new.raw new); [ "$old" ] || broken publish
slowly dd if=new.raw of=fs/rc1.raw bs=32M oflag=direct conv=notrunc status=none & PID[dd]=$!
wait_for cmp -n 4096 -i "0:$at" new.raw disk # a reader that came before the first bytes had landed would stay ahead of the write
[ "$CONTROL" = 1 ] && wait "${PID[dd]}"
case $(digest "$source" rc1) in
'') grep -q "changed while" publish.log && right "refused: $(tail -n 1 publish.log)"; broken "the publish" ;;
"$old" | "$new") right "it is one version of the file" ;;
esac
wrong "rc1 is neither the old file nor the new"
