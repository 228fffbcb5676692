# X128: `--check-settings` passes what the command refuses

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

It exited 0 for `detach --ttl` without `--keep`, and for several other lines that then exited 2.

## Cause

Those checks came after the parser's, as the command began.

## Fix

`detach`, `attach` and `run` have them in functions of their own, which the flag calls too. It also loads the key of each command
that always needs the origins. It still opens no daemon's key, since the package checks a daemon's settings from outside its
service.

## Test

`test/known/fixed/x128-*.sh`.

## Cost

None.
