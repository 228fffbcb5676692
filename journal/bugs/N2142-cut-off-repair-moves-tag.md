# N2142: a repair that is cut off moves a tag to a lost image

## Who found it

A model tester, working on the core.

## How it showed

Every copy of a safe image's pieces was lost, and `tag` refused it. `publish --early --tag latest` began to repair it, and was
killed. Within a second the origin moved `latest` from a sound image to that one, whose export failed.

## Cause

Origins read an image before keeping its promises only if it had never been safe.

## Fix

They always read it first, also after warming the hosts. The promise stays, so the tag moves once the image is repaired.

## Test

Both `test/known/fixed/n2142-*.sh` were seen to fail without the fix. The one for `--warm` waits for the line in which the origin
says why the tags stay.

## Cost

If a publisher of a safe image dies before its tags move, they wait for one more reading of the image. A publish that lives pays
nothing.

## Tried and dropped

Asking the census would be quicker, but it knows only of damage that something has read.
