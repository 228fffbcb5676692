# N346: a host whose cache is deleted during `warm --farm --wait` counts as warm

## Who found it

A model tester, who was given the fixes of `publish` and `warm` to break.

## How it showed

While the command waited for a slow host, another's cache folder was deleted. The command exited 0, and that host held nothing.

## Cause

`orders.outcomes` takes a success back only if the share changes, and the loss of the cache starts no pass of the placer.

## State

Open, with no fix tried. `test/known/n346-*.sh` shows it. The cache would have to tell the placer of a deletion.
