# N1544: a replacement beside the old machine shares its seat

## Who found it

A model tester, working on the log.

## How it showed

The runbook's Replace never stopped the old machine. The new one confirmed an old tag, or Raft panicked in it, and it then hung.

## Cause

Both runs took the Raft ID of the address, so one was credited with what the other had acknowledged. `net/http` recovered from the panic while the council's lock was held.

## Fix

Each voter lets one run at a time hold an address, and prefers the one that answers its own calls. A replacement does not wake until the old process is silent, and an awake one that has been displaced goes back to waking. A panic in any handler of the origin, the node or the monitoring port now ends the daemon.

Dialling the name again, so that the replacement wins at once, was weighed and dropped: the old half of a pair would confirm tags alone until it heard of that. The same remains possible if the old machine runs on while it is cut off from the other member, since that looks like its death. So the runbook now stops it first.

## Cost

A restarted member may need one more call to wake, or up to 3 s if its old machine hangs.

## Test

`fixed/n1544-*.sh`, `TestUpheavalsBreakNoPromise` and `TestAHandlersPanicEndsTheProgram`.
