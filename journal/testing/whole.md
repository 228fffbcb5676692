# An image's parts, and the manual's new passages

The tester was a model that had not written the code. It tested [parts](../parts.md) at 6bbdb1c2.

## Finds

| ID | What happened | Fix |
|---|---|---|
| N3330 | A builder left a daemon that still had a part open for writing. `publish` watched only the disk's file, ended the daemon after 5 s, and gave the name to half a part. With the part closed first, the image was right | The builder's checks cover every file |
| N3331 | A file that has more bytes than its length, such as `/proc/version`, was published as an empty part | It is refused |

Each has a test that failed before its fix.

## What held

- **Repairs.** A lone origin lost its record, and then every pack, the root page included. Each time, the same files repaired the image, while
  another part, or the disk alone, was refused. The image then outlasted `gc`, a backup and a restore.
- **An `--early` publish** that was cancelled with only its index sent was finished by the same files, and by no others.
- **Recipes.** A rebuilt part of 25 MB took 2.8 MB, and had its bytes on both origins. The test chose recipes itself, and no link was slow.
- **Large files.** A disk and two parts each had 256 GiB less a block, less a byte, exactly, and plus a byte. The exports had the right lengths
  and ends. A guest with a disk of 1 TiB read zeros after the image's end, and its commit had none of the parts.
  A sparse part of 15 TiB was taken, and one of 1 TiB more was refused.
- **An overlay's base** now has a test of its bound at the disk's end. Without the bound, all three of its checks fail.
- **Names.** Eight bad names were refused, and three odd but valid ones were taken, from a path with `=`, a comma and a space.
- **Killed exports.** Of 120, none left a wrong file or a disk without its parts. One left two parts without the disk.
- The two tests of `image/publish` that 992a6bfe changed are as strict as before.

## Left as it is

These come from reading the code. The manual now states the first two.

- `export` cannot know that `FILE.memory` is an earlier image's part, so that file stays beside a disk that has no such part.
- A part that the builder does not touch is published. `publish` remarks on it, as it does for the disk.
- `profile` takes a root with parts for a leaf if the disk has only zeros. Such a disk has no boots to plan, and an attempt to spoil a
  descendant's plan with it failed. It will matter once reads of parts are recorded.
- `image/publish/follow.go` also calls a stretch of 8 MiB a part.

## The manual

The passages added since 79c65212 were read once. The speed of a publish now has its own section, opening port 7401 is an upgrade step, and a
host's share is no longer called its part. In promise 4, a new sentence had come between "10% of the hosts" and "more failures than that".
The guide to the code lacked `swarm/further`. Figures were not measured again.

## Not tried

Parts under the history check, a power loss during an export, a real slow link, a real guest's memory, and a contributor's key.
