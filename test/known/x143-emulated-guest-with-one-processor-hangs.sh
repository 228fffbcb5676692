#!/bin/bash
# X143: without KVM, a guest with one processor hangs on vhost-user-blk. CONTROL=1 gives it two. It needs the guest of test/linuxguest/build.
# Shows only sometimes.
PORT=7920
. "$(dirname "$0")/farm.bash"
guest=${XDG_CACHE_HOME:-$HOME/.cache}/swarmboot-linuxguest
farm "$A"; origin A; SIZE=1M pub rc1; node 1
mkfifo keys; exec 3<>keys
"$SB" run rc1 --data n1 -- qemu-system-x86_64 -accel tcg -smp $((1 + CONTROL)) -m 192M -nodefaults -display none -serial stdio -no-reboot \
  -object memory-backend-memfd,id=ram,size=192M,share=on -machine memory-backend=ram -kernel "$guest/vmlinuz" -initrd "$guest/initrd" \
  -append 'console=ttyS0 quiet panic=-1 no_timer_check' -chardev 'socket,id=disk,path={vhost-user}' -device vhost-user-blk-pci,chardev=disk \
  <keys >guest.log 2>&1 & PID[job]=$!
await 90 grep -q ^ready guest.log || broken "the guest's boot"
echo 'while :; do for i in 1 2; do dd if=/dev/vda of=/dev/null bs=4k iflag=direct 2>/dev/null & done; wait; echo round; done' >&3
rounds() { grep -c ^round guest.log; }
beyond() { [ "$(rounds)" -gt "$1" ]; }
for ((end = SECONDS + 20; SECONDS < end; )); do
  await 10 beyond "$(rounds)" || { stop job; wrong "the guest's reads hang after $(rounds) rounds"; }
done
stop job; right "the guest read $(rounds) rounds"
