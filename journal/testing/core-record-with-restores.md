# The core's record, with vhost-user-blk, several disks, keys and a restore

The tester was a model. It extended [the earlier record](core-record-0.6.0.md), on ten hosts at two sites, two origins and a witness.
Half of the attached disks' connections used vhost-user-blk. VMs with three disks were committed by commands that were killed and repeated.
Daemons' keys were replaced and revoked. Each run ended with a warming, and a restore of every member from a backup taken under load.

## Finds

- [N2300](../bugs/N2300-restored-image-is-called-removed.md): after a restore, a host refuses an image whose removal was lost.

## What held

The earlier checks reported planted wrong bytes, late reads, stale tags, returned names, lost images and a history that was not
linearizable. The new checks were not run with planted faults. Three runs on 37e6ec4e then had 394 faults in 455 s.

| Checked | Count |
|---|---|
| Reads, none over 1.2 s while promise 4 applied | 225,384 |
| Requests over vhost-user-blk | 122,934 |
| Operations on one shared tag, which were linearizable | 2,744 |
| Commits of one of three disks, read back by their tag | 129 |
| Exports with a revoked key, all of which failed | 351 |
| Advertised pieces after a power loss | 83,680 |

The first two runs reported 12 wrong sectors and three commits of disks in use. The harness had reconnected all of a VM's guests to its first disk
after a power loss. With that mended, the third run had 37 power losses of hosts, and neither report.

## Leads

- An origin with a damaged log does delete a tombstone when it takes a lagging witness's log. Until the other origin is back, a new host attaches the
  removed name, and `export` writes it. Both warn, and `--confirmed` refuses, so this is within promise 7's first exception. It is fixed as [N2530](../bugs/N2530-lagging-witness-undoes-removal.md).
- The fixes of N2231, N2234 and N2270 to N2273 were only read, as were the history check's new scenes. That showed no mistake.
- The count that `images` gives just after the repeat of a killed `--early` publish was not looked at.
