# N806: a clean remount after a killed node refuses a whole disk (open)

## Who found it

A model tester, who compared the wording of promise 5 with that of 352526e, which serves the disk.

## How it shows

The node is killed, its file system is unmounted cleanly and mounted again, and the node starts. The guest gets errors for as long as
it lives, although nothing is lost. `attach --resume` serves the disk afterwards.

## Cause

It is the cost of [N290](N290-crashed-file-system-loses-writes.md), in which a crash of the file system lost acknowledged writes in silence.
A crash can take the log and its receipt back to the last flush together. What is left is then byte for byte what a clean unmount leaves
of a guest that had flushed everything, so nothing on that file system can tell the two apart.

## Test

`test/known/fixed/n806-*.sh`.

## Tried or weighed, and dropped

At first no fix was built.

- A synced note before the first write after each flush would be exact for a guest that has flushed. It adds a wait for the device to every
  such write, and a guest with unflushed writes would still be refused.
- A second receipt in `/run` adds a file operation to every write, and is gone in a new container.
- Undoing N290 gives a wrong answer where this gives an error.

## The fix: a watermark

[X102](X102-older-folder-is-served.md)'s watermark shows exactly whether anything is missing, so a receipt of another mounting no
longer refuses a whole disk. It counts only if it is past the receipt's start: a run in between that kept no watermark would have
left a later receipt. The script is now in `test/known/fixed`.
