# N1421: a resume that was undone left its time to live on the kept disk

## Who found it

A model tester, who was given the first fix of [N1131](N1131-resume-fails-after-its-last-step.md) to break. No release has it.

## How it showed

A disk was kept for 30 days. `attach --resume --ttl 2s` failed, and said that the disk was kept again. It expired 2 s later.

## Cause

The command undid the resume by a `detach --keep` that named no time to live.

## Fix

The node's answer has the old time, if the resume changed it, and the command gives that back.

## Test

`fixed/n1131-ended-resume-keeps-disk.sh` checks the time, and fails without the fix.

## Cost

A time that was a default then counts as chosen for the disk, so a longer default no longer replaces it.
