# Testing the stages of a publish, and reading only the change

A model that had written none of this code tried to break its promises on real processes, from 7631723 on. It found no wrong byte
where a command was used as the manual says. The two worst faults were both in what the catalogue allows between bootable and safe.

## Faults

Each is fixed, and has a test that failed before.

| What happened | Cause | Fix |
|---|---|---|
| `publish new --tag latest` exited 0, and left the tag on an older image. That one's publish had been repeated between the stages. | The second entry yielded to any move since the first. A repeat of the same command would have moved the tag. | A running publish yields only to `tag`, `untag` and newer images, as in bd3661c. One that was cut off still yields to every later move. |
| `gc --keep-last` removed a bootable image whose tag was still to come. Its name was lost for good. | The name and the tag used to come in one entry, so retention knew only tags that exist. | It also spares an image whose tag would still move. An abandoned one goes once that tag has moved on. |
| `publish top.qcow2 --follow-backing --base rc1`, on a chain of three, published a disk without the middle overlay, and exited 0. | `--base` replaces the topmost backing file, and the other flag was ignored. | The two flags exclude each other. |
| `--base` on an image that was still being uploaded exited 1, and called a piece lost. | Only a piece that was left unread gave 75. | Both give 75. |
| `verify` reported a removed image twice. It reported an unfinished one under a VM twice too, once as removed. | It joined lists of names and of digests. | It reports each once. |
| A signal during `--wait` gave "no node answers". | The client takes every failed request for that. | It says that it stopped waiting. |

For the first fault, the other choice was to date the older publish's move at its own first entry. But the origins could then finish a newer
publish that had been killed, and so undo a later command that had exited 0. Promise 7 forbids that.

## The slow commit

`bench/changes.sh` gave `commit` 1.56 and 1.60 s, against 0.65 and 0.65 for bd3661c, with the same processor time. A trace of its system calls
showed one silent second, waiting for the reply to `/meet`. An origin takes no change until 1.5 s after its start, so that hosts can show a
[lost history](../one-log.md), and the benchmark had started the origins 0.4 s before. Of its cases without `HOSTS`, only `commit` has a host, and so only that one waited.

The wait protects promise 7, so it stays. The benchmark now lets it pass. A change of 80 MB on 1 GB then took 0.52, 0.72 and 0.52 s, against 0.76, 0.63 and 0.75 for bd3661c,
alternating on 8 cores.

## What held

**Reading only the change.** A random driver built families of raw and qcow2 files on ext4, XFS with blocks of 4 KiB and 1 KiB, and Btrfs with and without
compression. It published 2,614 of them, of which 1,521 were read only in part, into stores and to an origin. Each had the digest of a whole reading of
what `qemu-img convert` made of it. Of them, 365 were also exported and compared.

| What was varied | How |
|---|---|
| Raw files, before and after they were published | Buffered, mapped and direct writes with no sync; punching, zeroing, collapsing and inserting; growing and shrinking; cloning, copying, deduplicating and unsharing ranges; defragmenting; replacing by a copy; setting times back |
| qcow2 | Clusters of 512 B to 2 MiB, subclusters, version 2, compression and preallocation; writes, zeros, discards, resizing, snapshots, `commit`, safe and unsafe `rebase` |
| The rest | Three codecs, `--sha256`, `--base`, bases that bd3661c published, removed and freed parents, notes with a flipped bit or cut short |

The driver did not check that each tool had accepted each change. Single cases covered a write to the device of an unmounted file system, a Btrfs snapshot, a tagged commit as the base, a packed overlay
in a pipe, and a contributor's key.

**Between the stages.** The publisher was killed, paused and interrupted, with and without `--early`. Origins were killed, paused and emptied, with a witness and
`--min-origins`. Pieces rotted on one origin and on both, also in hard-linked stores of bd3661c. There were `rm`, `gc --grace 0`, `tag`, `untag`, a rival for the name, and a removed base. Exits,
tags and guests' bytes were as promised. An early publish with a full or missing `TMPDIR`, a wrong checksum or a short pipe bound no name.
An early publisher's peak memory, on 16 cores and from a pipe of distinct blocks that compress well, was 255 MiB after 2 GiB, 400 MiB after 32, and 408 MiB after 96.

**Waiting.** Sixty jobs outlasted two restarts of their node and one of both origins, and ended 0.3 s after the publish. The time limit held across those restarts. So did the rules for
drains, tags, digests, a paused origin, `publish --store` on a lone origin, and bad values.

**Changed tests.** Those of publishing, origins and waiting were no less strict than at c9dde53. Elsewhere, the scripts for N846 and N850 became tests of fixed bugs with 15 disks in
place of 64, since a node now refuses more than its memory holds.

## Left as it is

- `--base` twice refused a backing file that had been published as another image. Such a file keeps its note when a file below it changes.
  Which of the two disks the overlay was made on is then unknown, so the refusal stays.
- `verify` exits 1 on an origin's store during an early upload, since that image is not whole there.
- A wait ends with 75 if its node stays down for over 15 s. The manual now says so.
- `untag` of a tag that is only promised says that it is not found, and the tag still comes. To stop it, `rm` the image.

Not tried: power cuts between the stages, F2FS, a clock that is set back, and real guests. Piece sizes cannot be set.

## A second reader of these fixes

Another tester, also a model, ran 40 rounds of an early publish beside an older republish and `gc`, with 13 publishers killed. Tags and bytes stayed right. It found two things:

- No test failed when the rereading's yielding was disconnected. Two now do.
- With rc3 on rc2 on rc1, `publish rc3.qcow2 --base rc1` publishes rc3's clusters on rc1, and exits 0. `--base` rests on the user's word, as the manual says, since qcow2 does not identify its base's content.
