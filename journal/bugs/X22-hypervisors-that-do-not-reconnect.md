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

Both hangs of a paused guest under QEMU 7.2 were tried against `qemu-storage-daemon` too, once each, with a boot sector that reads for ever:

| The guest | The node | `qemu-storage-daemon` |
|---|---|---|
| Runs through two restarts | Goes on | Goes on |
| Is continued while the server is down | Hangs | Hangs, with the same messages from QEMU |
| Is paused over one restart, and runs through the next | Hangs at the second | Hangs at the first |

In the last case, QEMU's trace shows that it never notices either restart. After `cont` it sends the rings without a new handshake, which
the node accepts. At the next restart its socket reconnects, and it sends nothing, so the node has neither the guest's memory nor a
way to ask for it.

## Test

Those of N13 and N99.

## Cost

None.

## What was tried or weighed

- Ending the job of a hypervisor that has not come back would be a guess: QEMU's NBD client reconnects only when its guest next
  needs the disk.
- Handing open connections to the next node would need systemd and all of each connection's state, and would not cover a crash. It
  was not built.

## What the node can do

It cannot make a hypervisor dial again, and a killed process cannot hand over half-read requests. Since
[N1503](N1503-commit-after-guest-lost-its-node.md) such a guest's disk has the trouble `cut_off`, so its job says so and is not
committed. That also covers a QEMU that hangs as in N99, if it never speaks again.
