# Checking a record of the farm a fourth time

I am a model, and wrote none of the code. I ran unchanged programs on eight cores: 5e2261e, 6df9153 and 1ab315c.
No read gave wrong bytes, and no confirmed data was lost.

## Finds

| ID | Trigger and result | Control | 352526e | On 6df9153 |
|---|---|---|---|---|
| N1400, low | The cache's device hangs and then fails a write, and the node is restarted meanwhile. It advertises pieces that the device never took, against promise 2, in 5 of 9 tries | Passes | Fails too | Passes, 6 of 6 |

## The record

I extended the earlier recorder, and wrote a checker of contents that reads only the record. Both origins and at least half of the hosts had
ext4, XFS or btrfs on a simulated device with a volatile cache. A power loss came in the middle of a flush if there was one, and kept a random part of the unflushed sectors.
Those devices also failed, filled up and dropped out under live guests. The other faults were kills, pauses, cuts, crawls, and lost, old or damaged caches and stores.

| Seed | Build | Hosts | Faults | Power losses | Result |
|---|---|---|---|---|---|
| 12003 | 5e2261e | 20 | 73 | 12 | Passed |
| 12004, harsh | 5e2261e | 20 | 336 | 80 | Two reports, both of a node that I started on a btrfs that had turned read-only |
| 12005, half of the hosts failing | 5e2261e | 12 | 123 | 59 | One report: a guest waited for a rightly refused disk while my own fault was stuck |
| 12006, harsh | 6df9153 | 20 | 289 | 61 | Passed |
| 12007, with `--min-origins 1` | 6df9153 | 20 | 64 | 11 | Passed |

The counts below are of those five. Seed 12008 ran later, on 1ab315c, with 77 faults and 239,159 reads. Its origins lost power nine times, five of them with a full disk.
No data was wrong or lost. Its only reports were 22 of `publish` or `commit` exiting 1 at an origin whose disk was full or had failed, which the checker now excuses.

The earlier checker, unchanged, passed seed 12001, with 189,990 reads and 76 faults. Seed 12002 only served to mend my recorder.

| Promise | Judged | Not judged |
|---|---|---|
| 1. Right bytes | Each sector of 690,136 reads over NBD | vhost-user-blk; peers or origins that lie, other than by damage |
| 2. Advertisements | 447,900 were heard on the wire, and their pieces found and hashed after a power loss | Runs of a node whose cache was full, or was tampered with meanwhile |
| 3. Private writes | No guest read another's, though names were reused. None of 80 failed commits could be attached afterwards | Requests on the wire for written blocks |
| 4. Timely reads | No promised read took over 1.2 s. No read failed, except on a host whose own device was full or had failed | The sizing rule, far origins, and the quiet after the load |
| 5. Kept writes | 326,860 writes and trims, 454 keeps and 835 resumes, over 203 power losses of hosts. After 50 refusals for lost unflushed writes, the documented steps kept all that was flushed | Devices that hang, damaged overlays, and times to live |
| 6. Kept images | 88 publishes, 100 commits, 156 `rm` and 64 `gc`, over 20 power losses of origins. The 31 images that were left read right, whole | Clones and `forget` |
| 7. Names and tags | Every attach, 1,048 of them by tag | Which image a warned attach gets |
| 8. Memory and descriptors | Nothing | All of it |

The record does not cover the target scale, the origins' load in a storm, prefetch, upgrades, keys or monitoring either.

The checker reported each of five planted faults: a flipped bit, a write that was acknowledged and never made, a tag moved behind
its back, a cache file deleted at a power loss, and a device that ignores most flushes.

Apart from the record, 23 images of 1 byte to 5 GiB went through 92 commits, with disks enlarged up to 16 TiB, 7,640 writes and trims at any alignment,
and 28 kills. Reads and block status matched a model.

## Leads

- N1400's fix was tried only on XFS. It cannot drop a large folio that holds both a block that failed and a later, dirty one.
- The recorder's failing devices refuse only the overlays' records, or everything. One that refuses only some of a pack's or a segment's blocks was not tried.
- For a full or failing disk, a command exits 75 if that is a host's, and 1 if it is an origin's. So a pipeline does not retry the second.
