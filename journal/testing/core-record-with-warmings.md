# The core's record, with warmings, jobs on files and slow links

The tester was a model. It ran [the earlier record](core-record-with-restores.md) again on four cores, and added two checkers. One reads
every host's cache after a warming, on racks with uneven links. The other compares what `run --commit` published or kept with what the
job wrote through `{file}`, while nodes, file servers and origins were killed and paused. All three reported planted faults.

## Finds

- [N2440](../bugs/N2440-second-warming-fails-the-first.md): a second warming fails one that needs equal shares.

## What held

Five runs of the record had 619 faults. Each ended with a restore of every member.

| Checked | Count | Result |
|---|---|---|
| Timed reads | 335,128 | None wrong, and none over 1.2 s while promise 4 applied |
| Operations on one shared tag | 3,670 | Linearizable |
| Advertised pieces after a power loss | 55,900 | None lost |
| Racks after a warming that exited 0, 148 of them under faults | 1,724 | Each held every piece |
| Jobs' disks: committed, committed on failure, and kept | 192, 63 and 41 | All as written |

On a link of 2 Mb/s, `publish`, `commit`, `export`, standalone runs, a host's reads and an origin's catching up all ended well.

## Two reports that were no bugs

- Two runs reported 85 advertisements of damaged pieces after a restart. The checker stopped at a table's first damaged record, and the node
  goes on. With that mended, the same seed had no report, and 144 advertisements whose only sound copy lay past such a record.
- One `commit` kept exiting 75 for a disk in use. A guest's last flush on it came 20 ms before the node's kill, and its process lived on
  without reconnecting, which the manual counts as a use.

## Leads

- On a link of 1 Mb/s with a queue of 200 kB, three commits of four and one publish of four lost an origin's connection, and exited 75. The
  likely cause is that [the paced connection](../bugs/N2221-publish-gives-up-on-a-slow-link.md) overflows that queue, so pings are lost. Promise 4 counts such a link
  as failed. Thirteen runs at 2 to 4 Mb/s passed.
- Pacing was not tried on round trips of over 500 ms, since the kernel had no `netem`. By reading, it would slow an upload there.
- 12 s after the load had ended, the origins still sent 67 to 103 kB/s. It was not checked how much of that was placing.
