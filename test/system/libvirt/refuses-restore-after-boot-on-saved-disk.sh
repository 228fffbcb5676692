#!/usr/bin/env bash
# N2254, promise 1: after a restore that libvirt refused, a plain start boots on the saved guest's disk until the hook fails it.
# The saved memory could then be restored over what that boot had written.
# Cause: libvirt lets the guest run before it calls the hooks `started`. CONTROL=1 leaves the plain start out.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
# This boot sector copies itself to the next sector, and halts.
python3 -c 'open("boot", "wb").write(bytes.fromhex("31c08ec0bb007cb80103b90200b600cd13f4ebfd").ljust(510, b"\0") + b"\x55\xaa" + bytes(65024))'
chmod 644 boot
domain web /run/vms/web.sock && virsh -q suspend web && io "write -s $W/boot 0 64k" && virsh -q save web "$W/memory" || exit 2
virsh -q domrename web other && ! virsh -q restore "$W/memory" && virsh -q domrename other web || exit 2
# Another of the host's hooks, which is called first and lasts until the guest has written.
cat >/etc/libvirt/hooks/qemu.d/earlier <<'END'
#!/bin/sh
cat >/dev/null
[ "$2" != started ] || timeout 60 sh -c 'while qemu-io -r -f raw -c "read -P 0 512 512" "nbd+unix:///?socket=/run/vms/web.sock"; do sleep .1; done' >/dev/null
END
chmod +x /etc/libvirt/hooks/qemu.d/earlier
[ "$CONTROL" = 1 ] || virsh -q start web 2>&1 | grep 'a restore that failed' || exit 2
chmod -x /etc/libvirt/hooks/qemu.d/earlier
if virsh -q restore "$W/memory"; then
  io 'read -P 0 -s 512 -l 512 0 64k' || wrong "the saved memory runs on a disk that another boot has changed"
else
  virsh -q start web || wrong "the domain does not boot anew"
fi
