# Releasing 0.5.0

## The version

A build from a checkout printed Go's pseudo-version, so the hosts of someone who followed the README reported no release at all.
A git tag would mend that only for a clone that has the tag. The version is now in the source, and a test holds it to the
changelog's first heading. The price is that a later commit also says 0.5.0, and only `go version -m` tells the two apart.

## The upgrade under guests

`packaging/check-upgrade` installs 0.4.0's package on emulated Debian machines, and upgrades two origins and two hosts in the
changelog's order. Meanwhile three QEMU processes write and read through their block layers. They run no operating system. One
stands on a removed image, on a host whose cache holds 4 MiB. After each step, both hosts start a new VM by name and by tag. Every
read, and the final content of the two disks that stay, is compared with the same requests on a plain file.

All runs shared 16 cores with other work, at a load average of 70 or more.

| Build | Seconds | Writes | Reads | I/O errors, wrong reads or failed starts |
|---|---|---|---|---|
| 61b59f51 | 1,690 | 5,053 | 10,106 | None |
| 4c0d1488, with the new version | 1,233 | 4,368 | 8,736 | None |
| 696ba512 | Stopped for lack of time in its last step, which adds a host | 4,523 | 9,046 | None |

I expected the script to be out of date after the move to [one log](one-log.md), but it passed as it was. The first run took up to
250 s for one host, and I suspected that `attach` was waiting for the origin of the other release. So the second run timed each
start. Its 32 attaches took 0.7 to 5.4 s, with a median of 1.25 s, and the slowest came after the upgrade had ended. The guess was wrong.

The script does not try a lone origin, which `TestAnUpgradeUnderGuests` does, or a way back to 0.4.0.

## The fixtures

0.4.0's fixture had a store's receipts of version 2, but no overlay's receipt, client file, `boot.json`, `released.json` or
`roster.json`. Its daemons had been stopped cleanly, with no guest. A second fixture now comes from daemons that were killed under one.

- A receipt counts only during the boot that wrote it, so a test would have taken one path on the writing machine and another
  elsewhere. The script therefore runs under a boot ID of its own, and the test renames the receipt to the present boot.
- My first fixture proved nothing about receipts, because the node had synced the idle disk before the kill. The guest now writes last.

No fixture has `address.json`, which is a hint that needs a real network card, or the empty files in `passed/`. The new formats
(`log.json`, `state.json`, `keys.json`, sums, keep files, `run.json`, `jobs.json`, `revoked.json` and a publisher's notes) all have version 1.

## The README

An ordinary user followed its five commands twice, with `go install` in a fresh clone and with the installed package. Each time, the
disk that `test/linuxguest` builds reached its login prompt, after 6 and 5 s. That user could not open `/dev/kvm`, so the last
command failed as written, and the guest was emulated instead. No Linux guest has been booted under KVM.
