# N1788: a restore forgets a new host's disk

## Who found it

A model, while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md). 0.5.0 has it too.

## How it showed

A farm was restored from a copy that was older than a host, which was off, and no other host showed the loss. That host's image was published again, and later removed.
`gc` freed it at once, and not after 7 days. The host then refused the disk until the same bytes were published.

## Cause

A restart gave the grace only to images that were bound before it, unless a loss had been accepted or a known host had missed it.
A farm on a snapshot has the same files and hears the same calls as one that was only restarted.

## Fix

Copies that `backup` has made are [marked](X103-every-copy-rolled-back.md), so `gc` fails until `forget --lost-history`, which gives the grace.

For snapshots and `cp`, every restart that could have lost history now gives it. Each change is on two members, or on the only one. So none is lost
if a member restarts while all the others run on. A member's first entry lists the runs that answer it. If two of the runs in the log are not among them,
or the only one is not, every image gets the grace from that moment, whenever it is bound. This replaced the count of the wakings that each host had missed.

A machine that goes back to a snapshot together with its memory has not restarted, and passes for one that was paused. If every member does so, that is
[X103](X103-every-copy-rolled-back.md), and `forget --lost-history` gives the grace.

## Test

`fixed/n1788-restore-forgets-new-hosts-disk.sh` and `TestWhichRestartsKeepALaterImageInTheTrash` failed without the fix, and `fixed/n1788-restored-backup-forgets-new-hosts-disk.sh`
without the mark. `TestAnOriginsRestartKeepsAnImageForTheGrace` wanted a lone origin to free a later image at once, which is the bug. It now wants the grace.

## Cost

Room. For 7 days after a lone origin restarts, or a member restarts while another is off, `gc` frees no image unless it is given `--grace`. Before, it freed those
that were published since. Later restarts do not lengthen the wait of an image that `gc` has found unused. Members that restart in turn cost nothing new.

## Tried and dropped

- Counting every waking of a member. The script passed, but a new farm of two, and one whose witness had restarted, then freed nothing for a week. Four tests failed.
- Counting only a restart of every member, which was not built. It misses two origins that are restored while their witness is off or cut off.
