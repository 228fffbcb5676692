#!/usr/bin/env bash
# A guest whose write waits for 10 s in the middle of its boot is slow because of the host's disk, and farm says so.
. "${LIB:?}/preamble.bash"
. "$LIB/storms.bash"
in_memory sA memory # a freeze that took 5 s would end the boot
truncate -s 4G memory/dev && mkfs.ext4 -q memory/dev && mount --mkdir "$(loop_device memory/dev)" n1 || broken mount
farm $A; origin A; pub rc1; node 1
cat >guest.py <<'END'
import nbd, sys
disk = nbd.NBD()
disk.connect_uri(sys.argv[1])
disk.pread(512, 0)
print("ready", flush=True)
input()
write = disk.aio_pwrite(nbd.Buffer(65536), 0, flags=nbd.CMD_FLAG_FUA)
print("writing", flush=True)
while not disk.aio_command_completed(write):
    disk.poll(-1)
for piece in reversed(range(24)):
    disk.pread(512, piece << 17)
END
uri=$("$SB" attach rc1 --vm guest 2>>attach.log) || broken attach
coproc GUEST { /usr/bin/python3 guest.py "$uri" 2>>guest.log; }
guest=$!
read -r <&"${GUEST[0]}" || broken "the guest did not start"
freeze n1
echo >&"${GUEST[1]}"
read -r <&"${GUEST[0]}" || broken "the guest did not write"
sleep 10; fsfreeze -u n1
wait "$guest" || broken "the guest failed"
blames rc1 10 disk
right "farm blames the host's disk"
