# N1461: one origin's backup, restored at the other's address, let `gc` free an image in use

## Who found it

A model tester, working on the operator's tools. 352526e has it too.

## How it showed

Only origin B was backed up. A new host then kept a disk and went off, and both stores were lost. A started on B's backup, and B empty. `images --check` passed, and `gc` freed the disk's image.

## Cause

The backup's only contact was A, which the origin then found to be itself and dropped. It had none for B, so it noticed no loss.

## Fix

An origin that finds itself at the address of a saved contact has taken that member's place, and counts it as lost.

## Test

`fixed/n1461-other-origins-backup-frees-image.sh` fails without the fix.

## Cost

Origins that swap addresses need one `forget`, as one that moves already did.
