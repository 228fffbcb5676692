# N680: systemd would kill a daemon whose start took over 90 s

## Who found it

A model developer, from a tester's lead.

## How it showed

After a kill under four guests that had each written 200 MiB, a node read 728 MB and wrote 302 MB before it told systemd that it was
ready. With 70 such guests on a disk of 200 MB/s, that passes 90 s. An origin with 100,000 images had taken 31 s. The kill itself was
not staged under systemd.

## Cause

The units left `TimeoutStartSec` at systemd's default, though the work of a start has no such bound.

## Fix

Both units set it to `infinity`.

## Test

`TestSystemdLetsAStartTakeAsLongAsItNeeds`, which reads the units, and fails without the setting.

## Cost

If a daemon's disk hangs at its start, `systemctl start`, an upgrade of the package and, for a node, libvirt wait until the disk
answers or the operator stops the unit.
