# N1446: `publish --store` missed a name that was given away while it ran

## Who found it

A model tester, working on origins. 352526e asks no origin at all.

## How it showed

One origin was down, and a slow `publish --store` ran on its store. Meanwhile `publish --min-origins 1` gave that name to other bytes. Both exited 0, and the name was later disputed.

## Cause

The origins were asked once, before the long work.

## Fix

They are asked again before the name is bound. A first form forgot the first answer if they then fell silent, so an answer that knows the name now stands.
Two commands that end within the same moment still make a dispute, as they do in [X9](X9-empty-store-reuses-name.md): neither side has a say in the other's store.

## Test

`fixed/n1446-store-publish-asks-only-at-start.sh` fails without the fix. `TestAPublishIntoAStoreRemembersWhatAnOriginHasSaid` covers the first form's fault.

## Cost

A silent origin costs 6 s, and not 3.
