# N1143: a write that was already under way was published half done

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

`dd bs=64M oflag=direct conv=notrunc` was in one write on a slow disk when `publish` started. The name was bound to a mixture of the old file and
the new. 352526e has it too.

## Cause

A write moves the file's times only as it begins, and a sync does not wait for it.

## Fix

After it has noted the times, `publish` waits for the inode's lock, which such a write holds. It does so by asking to remove an attribute
that cannot exist. Any reader may ask, and nothing changes.

## Test

`n1143-write-under-way-is-published-torn.sh`, on ext4.

## Cost

One system call. It does not wait for an asynchronous write that has been submitted, or on a read-only mount of a file that is written
through another.

## Tried or weighed, and dropped

Reading the file before and after, as for a device. The first reading would fill the page cache, which the others would only repeat.
