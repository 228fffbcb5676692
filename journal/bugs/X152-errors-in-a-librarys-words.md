# X152: three errors come in a library's words

## Who found it

Model testers of earlier releases.

## How it showed

A commit with one origin down said only `connection refused`. `rm` on a frozen disk gave an HTTP/2 error. `keygen --expires` past the year 9999 failed
in the certificate library.

## Cause

Nothing explained those errors.

## Fix

The first names `--min-origins`, the second the disk, and the third exits 2 with the limit.

## Cost

None.

## Test

`test/known/fixed/x152-*.sh` and `test/known/fixed/x153-*.sh`.
