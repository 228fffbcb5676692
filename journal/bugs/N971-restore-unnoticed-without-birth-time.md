# N971: a restore went unnoticed on a file system with no time of birth

## Who found it

A model tester, who was given the latest fixes to origins to break.

## How it showed

On ext4 with 128-byte inodes, the only origin's store was restored in place. `gc` freed the image of a host that the backup lacked.

## Cause

Only the inode's number told `starts.json` from its copy, and rewrites reuse a few numbers.

## Fix

With no time of birth, the file's handle counts, which has the inode's generation. A file that cannot be examined counts as a copy.

## Test

`test/known/fixed/n971-*.sh`.

## Cost

Nothing. On a file system that gives neither, such a restore can still pass for [a snapshot](X4-lost-origin-knew-a-host.md).
