# N2143: its own bytes cannot repair a committed image

## Who found it

A model tester, working on the core.

## How it showed

A piece of a commit was damaged. Publishing an earlier export under its name exited 1, with "already names other bytes".

## Cause

A commit's pieces end where the guest's writes do. Cutting the whole disk gives other pieces, and so another digest.

## Fix

If the name's image may be cut in another way, and its index can be read, `publish` takes the cuts from that index. It checks
every piece and hole against the input, and sends what is lacking. [N2145](N2145-commit-without-index-cannot-be-repaired.md) is
the rest.

## Test

`TestOnlyItsOwnBytesRepairACommit` and `test/known/fixed/n2143-*.sh`. Both were seen to fail without the fix.

## Cost

Such a repeat reads and hashes on one core. That includes a repeat of an image from before 0.5.0. No first publish changes.

## Tried and dropped

Building the index anew passed on a small image. It was dropped because a commit takes over whole pages, so its pages may end
elsewhere.
