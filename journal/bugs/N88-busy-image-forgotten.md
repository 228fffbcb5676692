# N88: a node forgot the image that it used most

## Who found it

A model tester, working on the jobs part.

## How it showed

After 256 other images, the base image could not be attached in an outage, though it had just been used.

## Cause

Only a new name went to the front of the ledger's list.

## Fix

Every attach moves its name there.

## Test

`TestAHostKeepsTheImagesUsedLast`.

## Cost

None.
