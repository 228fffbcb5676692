# A real Linux guest

Stand-in guests replay traces. To see what they hide, two Debian guests ran the job that the traces were recorded from,
on Swarmboot disks.

## Set-up

Two origins and four nodes in two racks ran on loopback, each with its role's key. The images (4 GiB, ext4) went in by
`publish --to`. QEMU 7.2 ran with `-accel tcg,thread=multi -machine q35 -cpu Nehalem -smp 2 -m 3072`, a kernel and initrd from
the command line, and `-drive` exactly as `attach --format qemu` printed it. The machine had 32 cores and other heavy
work, so the times measure emulation and not the disk. Each guest ran once, on commit 0519351.

## Outcome

| | rc1 | rc2, the rebuilt release |
|---|---|---|
| Host | The first; nothing cached, no profile | The second; plan inherited from rc1's one boot |
| Faults | None | Node killed by SIGKILL at 25 s, before the job began, and started 1 s later. SIGTERM and start at 48 s, after two steps |
| Steps that passed | 15 of 15 | 14 of 14 |
| I/O or ext4 errors on the console | 0 | 0 |
| QEMU's start to its exit | 162 s | 115 s (other steps) |
| Reads served, and failed | 12,320 and 0 | 0 failed; 6,468 after the last restart |
| Slowest read, as the node timed it | 7.2 ms | 3.2 ms, which leaves out the waits for a restart |

No daemon logged a warning. The first host warmed rc2 by itself when it was published.

## What it showed

`swarmboot farm` gave the two boots as 112 and 135 ms. The firmware reads the first sectors, and then over 5 s pass before
Linux has a disk driver, so the node took the boot for over. A boot menu would do the same on real hardware.
A guest that has read under 128 pieces now gets a
minute of quiet. That change has a test, but the real guests were not run again.

## libvirt

Debian 12's `virt-xml-validate` (libvirt 9.0) accepts a domain with the `<disk>` of `--format libvirt` only once its
`<reconnect>` line is removed. That line is written for libvirt 9.2 and later, which was not to hand, so it is unchecked.
No guest was started through libvirt.
