# X138: an origin that is emptied during the upgrade from 0.4.0 gives no tags (open)

## Who found it

[A model tester](../testing/breaking-the-log.md), in an earlier round.

## How it showed

Tags exit 75 until the other origin is upgraded. Origins of 0.4.0 that never were peers stay two farms.

## Cause

The two releases exchange no pieces, and a log is founded only from all catalogues.

## Why it stays

The emptied origin could pass on the old one's answer, but upgraded hosts could fetch no piece of that image, so jobs would hang where they now exit 75. Serving them takes 0.4.0's whole protocol, and upgrading the other origin ends the outage. Two farms may have given one name to different images, so nothing merges them.

## Test

`x138-origin-emptied-in-upgrade-stops-tags.sh` shows it.
