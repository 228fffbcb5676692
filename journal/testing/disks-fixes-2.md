# The fixes of disks, second pass

A model did this testing, on 04ed1ad, with 352526e as the last release. It covers the fixes of N301, N425, N427, N423, N660, N666 and N668.
Those of N541, N420, N661 and N662 were only read, and N669 had no fix yet. Runs ended after 13 minutes, when the full CI took the machine.

## Finds

| ID | How bad | What happens |
|---|---|---|
| N740 | Medium; new with N666's fix | A host with no inodes, 12 kept disks and 8 guests is upgraded. The node spends its whole reserve, refuses 4 running guests' disks, and has no control socket. No data is lost. |

`Node.open` has `clients.Prepare` take two inodes for each disk with no marker, ahead of the later disks' sockets. It showed in 3 runs of 3.
It does not with free inodes, after a kill, when 352526e restarts, or when this build made the disks.

## What held

- Random writes, trims and flushes against a model on ext4, XFS and btrfs: 333,000 writes through 222 kills, stops, power losses (not on btrfs),
  failed syncs, full hosts, keeps and commits. The older script's guest outlives a power loss, so its markers were deleted at each new mounting.
- Another program filled and freed those three, 58 times, under four guests, with a restart while full in 41. Reads were right, and writes
  went on with no further restart. Only 20 failed in the log itself, so N427's path had little use.
- Restarts on a btrfs with full data and metadata, in 5 of 6 set-ups, among them `nodatacow` and 20 disks: reads, trims, flushes and a keep worked.
  Under a quota, two disks were refused at first and served within 8 s. The sixth is the first lead below.
- 47 commits whose list of changes met a cut, a kill, a stop, a write, a keep, a detach or `--fresh`. All exited 75, and left no image.
  21 used the last release's command and origin. Undisturbed commits of 60,000 ranges were right with either side old, and so were 101 of odd disks.
- 12 restarts between the two releases, in both directions, under 32 guests and jobs: 102,000 checked rounds. No disk expired under a guest,
  36 detaches of disks in use were refused, and unused disks expired on time.

## Changed tests

None is weaker. `readTogether` keeps its 16 reads, `rebuild` follows a signature, and N428's script is stricter. N541's script was removed,
and its Go test checks only that a guest gets 8 fetches. So nothing now checks the 2 s of that case on real processes.

## Leads

- Once, on a full btrfs with `compress=zstd`, a killed node's successor had no sockets after 8 s, and served once there was room. This was not
  repeated, and the machine was busy. `OpenReserve` now makes 2,048 `setxattr` calls before the sockets, and btrfs may flush for each.
- `torn` is not kept over a restart that finds the tail already cut. An unsynced disk on blocks of over 4 KiB may then still meet N427.
- N541's shares and N420's turns under load, with a slow cache disk.
- A commit's comparison holds no claim, so `--ttl` can delete the disk meanwhile.
