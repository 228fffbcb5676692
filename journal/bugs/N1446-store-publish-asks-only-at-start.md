# N1446: `publish --store` missed a name that was given away while it ran

## Who found it

A model tester, working on origins. 352526e asks no origin at all.

## How it showed

One origin was down, and a slow `publish --store` ran on its store. Meanwhile `publish --min-origins 1` gave that name to other bytes. Both exited 0, and the name was later disputed.

## Cause

The origins were asked once, before the long work.

## The first fix

The origins were asked again before the name was bound, and an answer that knew the name stood. Two commands that ended within the same moment still made a dispute, as in
[X9](X9-empty-store-reuses-name.md). A silent origin cost 6 s.

## The fix: one log

`publish --store` proposes the name, and waits for the verdict of [the log](../one-log.md). It exits 75 if the folder's origin has stopped meanwhile.

## Test

`fixed/n1446-store-publish-asks-only-at-start.sh`.
