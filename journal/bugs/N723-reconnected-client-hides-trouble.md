# N723: a job whose client had errors and then reconnected was told of no trouble

## Who found it

A model tester, who was given the fixes to the commands on a host to break. 352526e has it too.

## How it showed

`qemu-io` on `{uri}` failed its reads for a second during a quick restart of the node, and then reconnected. The job exited 1 with
`"trouble": []`.

## Cause

[N475](N475-cut-off-client-fails-job-later.md) took a client that is back for one that has waited. Nothing in NBD tells the two apart.

## Fix

A client has waited only on evidence: an argument with the disk's vhost-user socket, or with its NBD socket and a `reconnect-delay` that
outlasts any restart that is no stall. Any other job that fails after a restart is told of that restart.

## Test

`TestAClientHasWaitedForItsNodeOnlyIfItsArgumentsSaySo`.

## Cost

A job that fails of its own accord after a restart is retried if its client did wait, but was set up through QMP or a file, reconnects
by code of its own, or is hidden from `run`.

## Tried or weighed, and dropped

Looking for the plain URI among the arguments missed every other way to give it, which a tester showed as N831, and NBD under an older
libvirt. Blaming every restart
would retry the failed tests of all guests that had waited it out.
