# Backups in a bucket

## The problem, and how we knew

In a trial of 0.6.0, a small farm needed two origins, a witness and a nightly `backup` followed by `rclone sync`, and nothing checked what had reached
the bucket. A store on `rclone mount` failed for lack of hard links, and `publish` took only a presigned link.

## The client

Every guest pays for [the start of a command](command-start.md), so each library was first put in an empty program that imports `net/http`. Times are ms of
processor for one start, from two series of 300 on a crowded machine.

| Library | Start | Allocations by initialisers | Binary, MB | Verdict |
|---|---|---|---|---|
| None | 3.4, 3.5 | 272 | 8.8 | |
| minio-go 7.4.1 | 5.2, 5.5 | 2,989 | 10.8 | It compiles regular expressions at every start |
| The AWS SDK, with its `config` | 5.0, 5.1 | 6,062 | 15.2 | It also asks a metadata address whenever it finds no credentials |
| **The AWS SDK's `s3` alone** | 3.8, 4.3 | 1,202 | 12.0 | Chosen. The `AWS_` variables take 30 lines, and profiles and roles are lost |
| Only the SDK's signer, and four calls of our own | | | | Not built. It would be smallest, but endpoints, escaping and errors would be ours to keep |

In the real program, stripped, by `bench/start` in three series:

| | `status` | `attach` | `detach` | `run` | MB |
|---|---|---|---|---|---|
| Without | 9.04, 8.73, 9.28 | 9.67, 9.60, 10.05 | 9.01, 9.01, 9.32 | 53.6, 54.3, 54.2 | 31.0 |
| With | 9.21, 9.59, 9.78 | 9.94, 10.10, 10.19 | 9.43, 9.43, 9.78 | 53.8, 55.5, 55.1 | 37.3 |

So a start costs 0.4 ms more, or 4%. **The guess for the binary was wrong by half:** it grew by 6.3 MB, and not 3.2. The likely cause is that the program calls methods by
reflection, so the linker keeps all of the client's operations. Their pages are not touched: a start has 989 page faults, where it had 967.

`publish` keeps its own download, and lets the SDK make only each single request. So an object has a URL's proofs, resumption and patience with no second copy of them.

## The layout

Only the chosen design was built.

| Design | Verdict |
|---|---|
| Mirror the store's files under their names | A backup that is cut short leaves a mixture, and rot or a mistaken `gc` overwrites the only copy. |
| A whole prefix for each backup, filled by copies on the server | It is a folder's design, but a bucket has no hard links, so each backup is paid for in full. |
| One pointer, moved by a conditional write, and a lease for deletions | Servers differ on conditions, and a paused process outlives its lease. |
| Keys that are only the content's hash | A pruner that pauses can delete a key which another backup has just written again, and mending means overwriting. |
| **A hash and a random part for each object, and a manifest for each backup** | Nothing is overwritten, so nothing needs a lock. The hash still lets a killed backup's objects be found again. |

A backup to a folder deletes nothing, but an origin that writes one every minute must. [The rules](../docs/formats/bucket.md#sharing-and-deleting) count a backup's age from
when it stopped being the last. Counting from its own time would delete the only earlier backup after a long pause, just as another backup relied on it.

At first a backup relied only on the last one. But the manual gives every machine one config file, and two origins have different packs, so two that took turns would have sent
everything each time. A backup's ID now names its store.

**An empty origin must not bury its own backups.** After a disk's loss, systemd starts the origin on an empty folder with the same setting. Its backups would be the newest, and two
weeks later the real ones would be pruned. So a manifest names its farm. Restoring at the start by itself was rejected, since a start would then depend on the bucket, and
an origin that is emptied on purpose would come back.

## The check

| Design | Verdict |
|---|---|
| Trust the server's checksum | It would [vouch for rot](bugs/X197-reused-pack-and-restored-record.md). |
| Compare each object's hash, and check the store's own packs | `gc` empties those meanwhile, and rot in the store would fail a good backup. |
| Download it all to a folder | It needs a second disk. |
| **Run the folder's check on a file system whose packs are ranged requests** | There is one check. The scratch folder has the small files, and an empty file for each pack. |

The check takes any failed read for damage, so a read that cannot reach the server ends the attempt instead. The origin cannot download its store at every change. It reads the new
objects, takes tables and index pages of the others from its own disk, and reads everything once a week, or after two flawed copies.

**A test found that mending made a backup worse.** After a failed check, every shared pack that differed from the store's was copied again, also one that had rotted only in the store.
A backup to a folder had the same fault. A pack is now replaced only by one with at least as many sound pieces.

**One request for each turn.** Through a proxy that adds 30 ms, a backup of 31 images and 1.6 GiB with nothing new took 13.8, 13.7 and 13.8 s, in 2,300 requests of up to 1 MiB. Fetching
each turn's 4 MiB at once gave 8.4, 8.4 and 8.3 s, in 830 requests and 3% more bytes. A restore of the same takes 2.5 s, so the check is still the worst gap. It has 8 requests in flight, and 375 of its
requests are for tables and index pages.

[The performance page](../docs/performance.md#s3) has the times on loopback. No server but SeaweedFS 4.18 has been tried, and no store above 2 GiB.

## The tests' server

SeaweedFS answers after 2 s, but its first write of several chunks took 13 s in every start, and once failed with 500. So the tests' set-up makes such a write before it calls the server ready.
