# N2580: an unanswered question gives a live guest an older folder

## Who found it

A model tester, which followed a lead from the tester of [N2561](N2561-late-server-gives-guest-an-older-folder.md).

## How it showed

As in N2561, a file's new server came after the disk's folder had gone back. The node was killed between that server's dial and its question
about the guest's age. The next run refused the disk, and the one after served it. The guest then read the bytes from before its flushed write.

## Cause

The server asked once, and took any error for a no. So it did if the node stayed down or paused for ten minutes.

## Fix

An answer counts only if the connection that was dialled before it still stands. Otherwise the server dials and asks again. It waits for a
silent node without a limit, while the guest's requests fail after their usual time.

## Test

`test/known/fixed/n2580-*.sh` and `TestTheQuestionOfAGuestsAgeOutlastsTheGuestsPatience`. Each fails without its half of the fix.

## Cost

One look at the connection when a server takes over an open file.

## Tried or weighed, and dropped

Taking every error for a yes would end the file of a sound disk that the node refuses for a while, or that a node of 0.5.0 serves.
