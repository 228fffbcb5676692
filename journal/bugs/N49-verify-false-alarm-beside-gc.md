# N49: verify during gc called a sound store damaged

## Who found it

A model tester, working on the origins part.

## How it showed

An image that was freed while `verify` read it was reported, and could not be repaired.

## Cause

`verify` asked once, at its start, which removed images are needed.

## Fix

It asks again before it reports a removed image.

## Test

`TestVerifyDoesNotMissWhatGCFreesMeanwhile`.

## Cost

None.

## Tried or weighed, and dropped

Holding the store's lock would keep `gc` waiting for as long as `verify` reads.
