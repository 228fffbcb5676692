# N723: a job whose client had errors and then reconnected was told of no trouble

## Who found it

A model tester, who was given the fixes to the commands on a host to break. 352526e has it too.

## How it showed

`qemu-io` on `{uri}` failed its reads for a second during a quick restart of the node, and then reconnected. The job exited 1 with
`"trouble": []`.

## Cause

[N475](N475-cut-off-client-fails-job-later.md) took a client that is back for one that has waited. Nothing in NBD tells the two apart.

## Fix

A client that has the plain URI on its command line never counts as back.

## Test

`TestAClientOnThePlainURIHasNotWaitedForItsNode`.

## Cost

Such a job is retried if it fails of its own accord at any time after a restart. A client that is given the URI in another way, or that
`run` cannot see, still counts as back.

## What was weighed

Blaming every restart would retry the failed tests of all guests that had waited it out.
