# N7: a disk was resumed with a socket that had been deleted

## Who found it

A model tester, working on the jobs part.

## How it showed

After a clean-up had deleted the socket's file, `attach --resume` printed the dead URI. A job failed on it, and its end deleted
the disk.

## Cause

Nothing looked at the file after it was made.

## Fix

`attach`, `detach --keep` and the sweep listen again where a file is missing. Only the listener is replaced, so connected guests
notice nothing.

## Test

`TestDeletedSocketsComeBackAndTheirClientsGoOn`, and a move in `TestADisksLifeFollowsTheModel`.

## Cost

Two `lstat` calls a second for each disk.

## Tried or weighed, and dropped

Serving the disk anew would cut off its guest, which may not reconnect.
