# X22: some hypervisors hang or lose their disk when the node restarts

## Who found it

It was known, from the work on [vhost-user-blk](../vhost-user.md).

## How it showed

A guest hangs or gets errors after a restart under vhost-user-blk without `reconnect`, under Firecracker, and with NBD in libvirt
before 9.2. An emulated guest with one processor can hang QEMU.

## Cause

The hypervisor does not dial again, and only it can. The node had two parts in what goes wrong at a restart:
[N13](N13-restart-fails-vhost-user-requests.md) and [N99](N99-paused-guest-hangs-after-restart.md).

## Fix

The node's parts are fixed, and the hypervisors' are not. The manual has a table of what each does at a restart. KVM, Cloud
Hypervisor and Firecracker have still not been run.

## Test

Those of N13 and N99.

## Cost

None.

## What was tried or weighed

- Ending the job of a hypervisor that has not come back would be a guess: QEMU's NBD client reconnects only when its guest next
  needs the disk.
- Handing open connections to the next node would need systemd and all of each connection's state, and would not cover a crash. It
  was not built.
