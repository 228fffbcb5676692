# N1148: `publish` hung on a frozen file system

## Who found it

A model tester, who was given the first fix of [N1143](N1143-write-under-way-published-torn.md) to break. No release has it.

## How it showed

`publish` of a file on a frozen file system waited until that was thawed.

## Cause

To wait for a write under way, that fix asked to remove an attribute that cannot exist. The kernel counts that as a change, and a freeze holds it.

## Fix

The call is gone. N1143's present fix only reads.

## Test

`fixed/n1148-publish-from-frozen-file-system.sh`.

## Cost

See N1143.
