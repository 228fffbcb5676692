# N1424: a resume that the node died in left its time to live on the kept disk

## Who found it

A model tester, who was given the fix of [N1421](N1421-undone-resume-keeps-new-ttl.md) to break. 352526e deletes the disk too.

## How it showed

A disk was kept for 30 days. The node was killed during `attach --resume --ttl 3s`, which exited 75. The clean-up kept the disk again, as [N890](N890-node-dies-during-resume.md) has it, and it expired 3 s later.

## Cause

The resumed record had no trace of the old time.

## Fix

It has that time, if the resume changed it. A disk that N890's rule keeps again gets it back. If the new time runs out first, the disk is kept again then.

## Test

`fixed/n1424-unheard-resume-shortens-ttl.sh` fails without the fix.

## Cost

One optional field. A disk whose resume did succeed, but which nobody has used before a restart or since, lives as long as it was kept for.
