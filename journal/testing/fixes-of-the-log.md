# The fixes to restores, identity and the log's format

A model tested these fixes for 0.6.0, on the real programs as separate processes.

## Finds

All are fixed, and have scripts in `test/known/fixed`.

| ID | Promise | What happened | In 0.5.0 |
|---|---|---|---|
| [N1822](../bugs/N1822-old-log-drops-hosts.md) | `gc` spares a disk's image | A log from before a restore dropped the hosts, and `gc` freed the image of one that was off. | Not in this script |
| [N1821](../bugs/N1821-given-up-copy-removes-image.md) | A confirmed image stays | A copy whose log was given up still removed an image from the farm. | Yes, once the tombstone is written |
| [N1820](../bugs/N1820-old-disk-waits-for-forgotten-member.md) | The farm goes on from an old disk | It waited for ever for a forgotten member. | No, it lost the log |

## What held

- A lone origin, a pair and a pair with a witness were upgraded from 0.5.0 under a guest. Each member was killed twice and paused for 6 s. Each farm was then restored from a backup. None of the guests' 1,168 operations failed or was wrong.
- 14 steps of the runbook ran in a row on an upgraded farm, under a guest: adding, replacing and retiring. The rebuild and the loss of the log were tried on a lone origin.
- 18 commands of each release ran against a half upgraded farm, and against an upgraded one. Only 0.5.0's `backup` and `publish --store` refused an upgraded store, and said why.
- Two origins served copies of a store that `publish --store` had filled, also to a host that had known another farm.
- Of 96 ways to bring back old disks, two met N1820. In three the restored log was set aside, as the manual allows.
- Under 15 episodes of faults, 2,427 attaches and 532 moves gave no wrong tag. Nor did 315 exports from 8 farms that changed their members.
- Members that each spell the others' addresses differently survived restarts and a forced `forget`. A lone origin was upgraded on a full disk, and freed space.

## Tests that the fixes changed

| Test | Verdict |
|---|---|
| `TestCopiesOfALoneStoreThatHaveBothChanged...` | The old one asserted the overwrite. The new one is stricter, but stops before the manual's cure, where N1821 was. |
| `TestTheLogLeavesAConnectionOnWhichACallHadNoAnswer` | As strict. Only its message changed. |
| `TestALoneOriginThatMayHaveLostItsTagsRemovesNothing` | Right, since one damaged copy is now repaired. It no longer tries deleted files beside a sound second copy, which worked by hand. |
| `TestAnUploadLooksUpANameThoughEitherOriginHasJustFailed` | As strict about the lookup. It now uses a new farm for each origin. Its form at 557ac937 was wrong: it stopped a second member before the first had woken. |
| The catalogue's `newFarm` | It now starts in the new format, so those tests no longer cover 0.5.0's rules, which apply during an upgrade. |

No fix that was read is faked. Promise 7 gained two sentences. One of its exceptions reads weaker: a host that names two lone origins now takes a tag if both agree, where the page said that it took none.
0.5.0's code took it even when they disagreed.

## Leads

- `verify` passes a lone origin whose second copy of the log is damaged. By the code, a restart or `images --check` writes it again. For a damaged first copy, `verify` does not say that a start repairs it.
- A `forget --force` that fails on one origin can say that its outcome is unknown, and exit 1. This was seen once, during N1820.
- Moving names, twin processes and slow links were only read, and not tried again.
