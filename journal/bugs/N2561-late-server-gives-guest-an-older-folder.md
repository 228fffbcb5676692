# N2561: a file's late server gives a live guest an older folder

## Who found it

A model tester, while it read the fix of [N2464](N2464-new-server-takes-guest-past-the-fence.md).

## How it showed

A guest had a `--file` open. Its server was killed while the holder was paused, and the node restarted on an older copy of the disk's
folder. When the holder went on, the guest read the bytes from before its flushed write.

## Cause

Between two servers the node knows of no guest, so it served the older disk. The next server asked whether that was whole only if a dial had failed.

## Fix

The watermark notes when the disk was last opened with writes missing, or as a copy under a watermark of 0, which a node leaves if it stops
with no client. A new server already has the node judge its oldest handle. If that is from before this moment, the file is removed, and the guest gets errors.

## Test

`test/known/fixed/n2561-*.sh`, which fails without the fix.

## Cost

Opening such a disk takes one clock tick longer. If the node stops between two servers and its folder is then copied, the guest loses its file even if the copy is whole.

## Tried or weighed, and dropped

Asking whether the disk is whole at every takeover would end a guest's file for any earlier failed write, and would miss a watermark of 0.
