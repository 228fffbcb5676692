# N1544: a replacement beside the old machine shares its seat

0.7.0 closes what this entry leaves open, as far as any program can see it: see [seats-have-holders](../seats-have-holders.md).

## Who found it

A model tester, working on the log.

## How it showed

The runbook's Replace never stopped the old machine. The new one confirmed an old tag, or Raft panicked in it, and it then hung.

## Cause

Both runs took the Raft ID of the address, so one was credited with what the other had acknowledged. `net/http` recovered from the panic while the council's lock was held.

## Fix

Each voter lets one run at a time hold an address, and prefers the one that answers its own calls. A replacement does not wake until the old process is silent, and an awake one that has been displaced goes back to waking. A panic in any handler of the origin, the node or the monitoring port now ends the daemon.

Dialling the name again, so that the replacement wins at once, was weighed and dropped: the old half of a pair would confirm tags alone until it heard of that. The same remains possible if the old machine runs on while it is cut off from the other member, since that looks like its death. So the runbook now stops it first.

## Why the rest stays

Call the pair A and B, and put a client beside A behind a cut.

1. A and the client see just what they would if B had died. A pair promises tags then, so A confirms them.
2. B and the replacement see just what they would if A had died. A replacement must work then, so they move the tag.

No message crosses the cut, so only giving up one of the two helps. A lease gives up the first: every pair would lose its tags soon after either origin died. The operator's word gives up the second, and
is no surer than the runbook's step to stop the old one. A host that has the receipt of the later move shows it to A, which then refuses. With three voters, A alone confirms nothing.

## Cost

A restarted member may need one more call to wake, or up to 3 s if its old machine hangs.

## Test

`fixed/n1544-*.sh`, `TestUpheavalsBreakNoPromise` and `TestAHandlersPanicEndsTheProgram`. `n1544-replaced-origin-runs-on-behind-a-cut.sh` shows the rest.
