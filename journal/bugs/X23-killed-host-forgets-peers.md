# X23: a host that was killed early knew no peer

## Who found it

It was already known.

## How it showed

A host was killed within 2 s of learning its roster, and restarted while every origin was down. Its reads failed beside a peer that had
the image.

## Cause

Every save of the roster waited 2 s, to gather changes.

## Fix

A roster that has grown by over a quarter is saved at once. A host that is killed thus knows four fifths of its peers, unless the write
itself was under way.

## Test

`TestAHostSavesItsFirstPeersAtOnce`.

## Cost

About 25 more small writes on each host while a farm of 400 starts.

## Tried

Saving each change at once would be 400 synced writes on each of 400 hosts.
