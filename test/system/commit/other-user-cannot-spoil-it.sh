#!/usr/bin/env bash
# N1603: K8, L17: another member of the control group can list a disk, but not change it, and `run --commit` publishes a passed job's sound disk.
# Another user runs `qemu-img info` three times on the URI that `vms --json` lists, and is rightly refused. The node books that as the
# trouble `dropped` of the owner's disk, so the owner's job, whose every request succeeded, exits 1 and its image is not published.
# Cause: node/disks/vm.go serve passes admit's refusal of a stranger to boot.Meter.AddDrop, as if the disk's guest had been turned away.
# CONTROL=1 leaves out the other user's commands.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
chmod 755 "$W"; cp "$SB" swarmboot; SB=$W/swarmboot; chmod 755 "$SB"; chmod 644 sb.toml
"$SB" keygen --from k --role publisher --out ci.key >/dev/null && chown 7001 ci.key && install -d -o 7001 job || broken keygen
as() { local u=$1; shift; setpriv --reuid "$u" --regid "$u" --groups 7000 "$@"; }
node 1 --control-group 7000
as 7001 "$SB" run rc1 --vm build --commit rc2 --key ci.key -- \
  sh -ec 'qemu-io -f raw -c "write -P 5 0 1M" "$SWARMBOOT_URI"; touch job/written; for i in $(seq 200); do [ -e looked ] || sleep .1; done' >job.log 2>&1 & RUN=$!
await 20 test -e job/written || broken "the job"
URI=$(as 7002 "$SB" vms --json | jq -r '.[0].uri // empty')
if [ "$CONTROL" = 0 ] && [ -n "$URI" ]; then
  for i in 1 2 3; do as 7002 qemu-img info "$URI" >/dev/null 2>&1 && wrong "another member opened the disk"; done
fi
touch looked; wait $RUN; code=$?
[ $code = 0 ] && right "the job passed, and its image is published"
[ "$CONTROL" = 0 ] || broken "the commit"
wrong "another user's refused looks made a sound job exit $code: $(grep -m1 '^swarmboot:' job.log)"
