# N1184: a moment without kernel memory closed the control socket

## Who found it

A model tester, working on the hosts part. It could be shown only with an injected error.

## How it showed

After one ENOMEM from `accept`, no command reached the node until it restarted.

## Cause

Go's HTTP server takes that error for final, and closes its listener.

## Fix

The listener tries again after 50 ms, as it does for ENOBUFS.

## Test

`TestAListenerOutlastsAMomentWithoutMemory`.

## Cost

None.
