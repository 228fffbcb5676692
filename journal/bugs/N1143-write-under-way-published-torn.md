# N1143: a write that was already under way was published half done (narrowed, open)

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

`dd bs=64M oflag=direct conv=notrunc` was in one write on a slow disk when `publish` started. The name was bound to a mixture of the old file and
the new. 352526e has it too.

## Cause

A write moves the file's times only as it begins, and a sync does not wait for it.

## Fix

If the lease shows a writer, and the file has changed within ten minutes, `publish` reads it before and after, as it does a device. It drops
the cached pages before the last reading.

## What stays open

The kernel shows a writer only to the file's owner and to root. `n1143-write-under-way-is-published-torn.sh` shows the rest, which a tester also found as N1149. A write that
makes no progress during the whole publish is not noticed either.

## Test

`fixed/n1143-own-files-write-under-way.sh`.

## Cost

Two more readings of such a file. NFS may claim a writer for any file.

## Tried or weighed, and dropped

- Waiting for the inode's lock, by asking to remove an attribute that cannot exist. It worked for any user, but a tester found that it
  hung on a frozen file system (N1148), and did nothing through a read-only mount.
- Reading every fresh file of another user three times. That would slow down an everyday publish for a rare fault.
