# N80: pieces in no file were advertised as durable

## Who found it

A model tester, working on the review part.

## How it showed

After `rm -r cache`, later pieces were appended to the unlinked segment, synced and advertised. A restart lost them.

## Cause

A segment's name was made durable once and then trusted. Writing and syncing a file with no name succeed.

## Fix

After every sync, and before anything is called durable, `checkNamed` looks that the path still leads to all that was written. It
also runs once a second, and whenever the placer begins a pass. A segment that fails it is unlisted at once, and closed by the
writer.

## Test

`TestNoPieceIsAdvertisedFromADeletedFile`. `TestTheFolderMayBeDeleted` used to pass because the unlinked files stayed open; it now
wants them let go, and opens the cache again. Both fail on 352526e.

## Cost

One `stat` for each sync, and one for each segment each second. Pieces in a deleted file are fetched again, where they used to
stay readable until a restart.

## What was tried or weighed

Taking any file that is shorter than what was written for replaced also threw away the sound start of a file that had been cut,
which `TestDamageWhileRunningIsAMissAndHeals` noticed. The open file's own length tells the two apart.
