# Testing the fixes to disks

I am a model. I tested 05ed6df, with real processes, for about a quarter of an hour. Later changes are not covered.

## Finds

| ID | What happens | 352526e |
|---|---|---|
| N540 | On a host with no free inodes, eight guests' first writes take the node's whole reserve. `detach --keep` then exits 75, and a drain is not saved. N303's fix caused it. | Passes |
| N541 | In N424's set-up, four guests with 64 cold reads in flight take all of `Budget.ahead`. A modest guest's reads take 3 to 8 s, or 1.5 s under `--memory 4GiB`. | 2 to 3 s |
| N542 | Eleven ordinary guests on one host, with the origin 120 ms away and memory to spare, wait 2.2 to 2.5 s. The cause is probably X30's, but I did not trace it. | Late in a similar run |

## The changed tests

I judged these by reading them.

- `nbd/budget_test.go` is as strict. It counts bytes in place of requests, and still wants exact totals. These rose only by each disk's own share.
- `TestDeparturesAreQuietAndLeakNothing` is as strict. Its exact count rose by the four requests that now go in parts.
- `TestAFailedPartFailsItsRequestAndNotTheConnection` is as strict. The same part fails, at its new offset.
- `TestRequestsLongerThanTheBudgetAreServedInParts` and `TestTheNodeMakesWayInACgroupThatItsVMsFill` are stricter.

## What held

Each run checked the bytes against a model, under `--memory 128MiB`. A power cut was a shutdown of the file system.

- With 24 stalled clients, on ext4 and XFS: 40,000 changes of up to 3 MiB, aligned or not, over both kinds of NBD reply and vhost-user-blk.
  There were 123 faults: kills, stops, power cuts, failed syncs, full disks and keeps.
- A vhost-user-blk guest with 128 requests of up to 256 KiB in flight, mostly beside 40 stalled clients: 15,000 requests, and 169 restarts and hang-ups.
- This build alone: 207 power cuts.
- This build and 352526e in random turn: 210 faults in three runs. Two other runs failed, as follows.

## Two failures that I do not count

Twice a flushed sector was old after a power cut. In one run only 352526e took part, and the flush began 2 ms before the shutdown.
In the other, the log suggests that 352526e was running too. With no Swarmboot at all, ext4 here lost data for which `fdatasync` had
succeeded in 220 of 1,484 such shutdowns. So the way of cutting the power is the likely cause. A checker should not trust a flush that overlaps it.

## Leads

- With no descriptor free, a write whose receipt cannot be opened appends its record again at each try.
- A crowded vhost-user-blk guest may have only 16 slow requests, so slow writes could hold up its cached reads.
- A node that is killed, and restarted with another view of `/sys`, should refuse live guests' disks, going by `findReceipts`.
- Not run: full btrfs, quotas, `File.Stored` on a failing device, and a real v1 cgroup.
