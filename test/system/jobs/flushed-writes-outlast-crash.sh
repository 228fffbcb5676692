#!/usr/bin/env bash
# X7, promise 5: the disk of a plain `run` answered flushes without syncing, so a crash of the host's file system lost flushed writes.
# CONTROL=1 adds --keep-on-failure.
. "${LIB:?}/preamble.bash"
{ mkdir fs && truncate -s 512M device && mkfs.ext4 -q device && mount -o loop device fs && mkdir fs/n1 && ln -s fs/n1 n1; } || broken "the file system"
farm $A; origin A; pub rc1; node 1
keep=(); [ "$CONTROL" != 1 ] || keep=(--keep-on-failure)
"$SB" run rc1 "${keep[@]}" -- sh -ec 'qemu-io -f raw -c "write -P 7 0 4k" -c flush "$SWARMBOOT_URI"
  touch wrote; until [ -e go ]; do sleep .1; done
  qemu-io -f raw -c "read -P 7 0 4k" "$SWARMBOOT_URI"' >job.log 2>&1 & job=$!
await 30 test -e wrote || broken "the job"
crash fs
SIG=KILL stop 1
{ await 10 umount fs && mount -o loop device fs; } || broken "the new mounting"
node 1; touch go
wait $job || wrong "the job cannot read its flushed write: $(tail -n 1 job.log)"
right "the flushed write outlasted the crash"
