#!/usr/bin/env bash
# X143: QEMU 10 does not act on TERM while a guest's read waits for a node that is down. CONTROL=1 leaves the node up.
# It needs the guest and the QEMU of test/linuxguest.
# Open bug.
# Shows only sometimes.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; SIZE=1M pub rc1; node 1
drive=$("$SB" attach rc1 --vm guest --data n1 --format qemu) || broken attach
mkfifo keys; exec 3<>keys
"$DOWNLOADS/swarmboot-qemu/qemu-system-x86_64" -accel tcg -smp 2 -m 192M -nodefaults -display none -serial stdio -no-reboot \
  -kernel "$DOWNLOADS/swarmboot-linuxguest/vmlinuz" -initrd "$DOWNLOADS/swarmboot-linuxguest/initrd" \
  -append 'console=ttyS0 quiet panic=-1 no_timer_check' -drive "${drive#-drive }" <keys >guest.log 2>&1 & qemu=$!
await 90 grep -q ^ready guest.log || broken "the guest's boot"
[ "$CONTROL" = 1 ] || stop 1
echo 'dd if=/dev/vda of=/dev/null bs=4k iflag=direct & sleep 1; echo reading' >&3
await 60 grep -q ^reading guest.log || broken "the guest's read"
gone() { ! kill -0 $qemu; }
kill $qemu; await 8 gone || wrong "QEMU runs on after TERM"
right "QEMU has ended"
