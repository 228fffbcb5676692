# X138: an origin that is emptied during the upgrade from 0.4.0 gives no tags

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

Tags exited 75 until the other origin was upgraded.

## Cause

Before there is a log, a lookup needs all origins to agree, and the empty one knew no name.

## Fix

An origin with an empty store and no log has no say. It gives the answer on which the others agree, if one of them runs 0.4.0, and hosts fetch the pieces from that one.
The farm would give the same answer once that origin is upgraded.

## Test

`fixed/x138-origin-emptied-in-upgrade-stops-tags.sh`, which failed before. It now also reads the image on an upgraded host, and ends the upgrade.

## Cost

An empty origin with no log takes up to 300 ms longer over a lookup while a peer hangs. It still refuses if the old origin takes longer than that.
Origins of 0.4.0 that never were peers stay two farms, since they may have given one name to different images.

## Tried and dropped

This was first left open, on the guess that the two releases exchange no pieces. Building it showed that only the control protocol differs.
