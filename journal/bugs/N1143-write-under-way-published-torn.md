# N1143: a write that was already under way was published half done

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

`dd bs=64M oflag=direct conv=notrunc` was in one write on a slow disk when `publish` started. The name was bound to a mixture of the old file and
the new. 352526e has it too.

## Cause

A write moves the file's times only as it begins, and a sync does not wait for it.

## Fix

Unless a lease shows that there is no writer, if the file has changed within ten minutes, `publish` reads it before and after, as it does a device. It drops
the cached pages before the last reading.

The kernel gives a lease only to the file's owner and to root. A first fix took that refusal for no writer, which a tester found as N1149.
A write that makes no progress during the whole publish is not noticed; the image is then the file as it stood all that time.

## Test

`fixed/n1143-write-under-way-is-published-torn.sh`, on another user's file.

## Cost

Two more readings of such a file, which includes every fresh file of another user, and perhaps those on NFS.
[The timings](../testing/costs-and-gaps.md#publishing) are with the others.

## Tried or weighed, and dropped

- Waiting for the inode's lock, by asking to remove an attribute that cannot exist. It worked for any user, but a tester found that it
  hung on a frozen file system (N1148), and did nothing through a read-only mount.
