# N2560: a restored folder brings back a lease, and writes hang

## Who found it

A model tester, while it read the fixes of X172 and X102.

## How it showed

A node's folder was copied while a program had a `--file` mapped, and was put back after that program had ended. Every write through the
socket then waited for as long as the file stayed mounted and unmapped.

## Cause

The copy had the lease's file. Its server had released that lease long before, and so never did again.

## Fix

A server repeats its last release every two seconds. That is always safe, since a release covers no later lease.

## Test

`test/known/fixed/n2560-*.sh`, which fails without the fix.

## Cost

One call to the node every two seconds, for each file that has ever been mapped or has changed servers.

## Tried or weighed, and dropped

The server could release only when its socket is made anew, but systemd keeps sockets over a restart. The node cannot ignore a copy's
leases, since they may be live.
