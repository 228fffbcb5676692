# Spending a name: followed builds, the dealt rereading and new cuts

A model that had not written the code read the changes to publishing in 0.7.0, and tried to spend a name on an unreadable or wrong image (promises 6 and 7).

## What broke

| Sequence | Result | Now |
|---|---|---|
| A builder exits with 0 and leaves a background job, which is quiet for 5 s (N3230). | The job was ended, and the part that it had written got the name. | The publish fails, unless the leftover has a session of its own. `TestAQuietBackgroundJobOfABuilderSpendsNoName` |
| Under `--min-origins`, an origin tells the other what it has read, and is then dropped. The other's copy has rotted (N3232). | The name was bound, and the only origin left lacked the image. 0.6.0 had counted no dropped origin's reading. | After any drop, the others read everything before the binding. `TestADroppedOriginsReadingSpendsNoName` |
| A build deletes some bytes, and `gc` follows. | The manual said that they then leave the origins. They were still there in 8 of 12 trials, since `gc` spares fresh pieces and mostly used packs. | The manual says so. |
| A link follows the image's name with no `--`. | It passed the parser, which `TestAMisplacedLinkKeepsItsSecrets` noticed. | The parser refuses it. |

## A test that failed by chance had two causes

The planted case of `TestNoNameIsSpentOverRot` needs rot that nobody has found, in a piece that the next release reuses (N3231).

- **The piece was not always reused.** That was so with 5 seeds of 250. `-seed 534610515` failed before the fix, and passes after it.
- **The origins sometimes found the rot as they started.** This showed only after the first fix, in 2 of 10 runs on two crowded cores. An origin's `unread.json` outlasts its reading by up to a second, and one
  that is stopped meanwhile reads the image again. With that second stretched to six, 4 of 4 runs failed with the same lines in the logs, and 3 of 3 passed once the set-up waited for the file.

`TestFaultsBetweenBootableAndSafe` shares that set-up, and has both fixes. Afterwards the whole test passed 18 times and the planted case 40 more, with fresh seeds and side by side.
The check of members' faults, which now has builders, passed on 18 farms. Eight end-to-end tests of builders and mending passed 10 times each on two cores.

## What held, with the real programs

| Trial | Count |
|---|---|
| Builders that use a mapping, rewrite in place, rename, or stop and then shrink the file, beside a loop of `gc`. Plain, `--early`, `--warm`, both, `--min-origins 1`, and three origins | 24 images were exact, and no host's folder had the deleted bytes |
| 12,000 pieces, of which a reused one has rotted on both or all three origins. The base is removed, `gc` runs at a random moment, and the publisher is killed at `bootable` | 24 of 24 images were exact; half were followed builds |
| A build that idles for 70 s, beside `rm`, `gc` and `backup`, an origin's restart, or rot | 4 of 4 |
| An ext4 image of 0.6.0 with none, one or both origins upgraded: repeats by either release, rot, the loss of every pack, overlays across the two cuttings, and a commit | 3 of 3 farms |
| A store through a mapping into a tmpfs file while it is read, directly and through overlayfs, on Linux 7.3 | 8 of 8 were refused |

## What promise 6 lost

In 0.6.0 one origin had read the whole image when it became bootable. Now a name is spent on a lost piece under the same two faults: rot on one origin, and the loss of the other's disk.
But the time in which that can happen now lasts until the image is safe, which is about half of the rereading. A publisher that lives and has the bytes repairs it.

## The changed tests

The five tests that now keep origins from hosts, those of `precedence`, and the two of cutting assert what they did. `precedence` follows the new rule, and keeps its bound.

## Not tried

- A writer through overlayfs on an older kernel, which may report nothing for the tmpfs file below.
- Rot or `gc` of a recipe's donor, and a host that lies to a mending origin. Both were only read, and have tests of their own.
- A followed build's reading may be as old as the build, and the build holds one of an origin's 16 leases meanwhile.
- A daemon that is quiet for 5 s and would have written afterwards is still ended, and the file is published.
