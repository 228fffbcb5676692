# N2141: `gc` removes a release for the image that lost its name

## Who found it

A model tester, working on the core.

## How it showed

A killed `publish --store` became `rc1.conflict-DIGEST`. `gc --keep-last 1` kept that, and removed `rc1`, whose publish had exited
0.

## Cause

Retention counted the conflicting image as the newest release.

## Fix

Such an image replaces no other. It is still removed once it is old.

## Test

`test/known/fixed/n2141-*.sh`, which was seen to fail without the fix.

## Cost

`gc` keeps a conflicting image beside the newest N, until N newer ones exist.

## Tried and dropped

A flag in the log was weighed. The name already ends in the image's own digest, which also covers those that 0.5.0 has set aside.
