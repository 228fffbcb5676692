# X203: `verify` fails a sound store after a restore

## Who found it

A model tester of the operator's tools, from a lead.

## How it showed

A host had a disk on an image that was newer than the backup. `verify` exited 1, called that image removed, and pointed to
`gc --dry-run`, which named no host. With the check shared under N1542, every backup would have failed too.

## Cause

The check needed every digest that a host says it uses.

## Fix

It excuses a digest that the log does not keep, if the store has no copy of that image's first page, sound or damaged. Both commands
then name the host in a warning. So a node's key cannot stop backups with a made-up digest either.

`verify` still asks the origins for such an image. Once no other origin has supplied it, `farm` names the host among the origin's problems.

## Cost

A node's key can raise that problem with a made-up digest.

## Test

`test/system/restores/verify-passes-sound-store.sh`. `x203-farm-hides-stranded-disk.sh`, beside it, failed without the report in `farm`.
