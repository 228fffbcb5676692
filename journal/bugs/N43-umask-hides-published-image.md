# N43: the origin could not read what root had published

## Who found it

A model tester, working on the origins part.

## How it showed

Under umask 027, `sudo publish --store` exited 0. The image was not found, and `gc` failed from then on.

## Cause

New files had the publisher's owner and umask.

## Fix

What a store makes takes its folder's owner and group, as far as the user may give them, and a mode that does not depend on the
umask. The store's own folder is what keeps others out.

## Test

`TestNewFilesFollowTheStoreAndNotThePublisher`.

## Cost

Three system calls for each new file.
