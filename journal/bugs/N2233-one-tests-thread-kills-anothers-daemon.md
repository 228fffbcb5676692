# N2233: the end of one test's thread kills another test's daemon

## Who found it

A run of the `e2e` lane on crowded cores.

## How it showed

An origin of `TestAResultThatIsLostFailsItsCommand` "ended by itself (signal: killed)" a second after its start. The kernel logged no lack of memory.

## Cause

Inferred, and not reproduced. The lab's daemons get a KILL when their parent dies, and for the kernel the parent is the *thread* that started them.
`TestSlowDNSDoesNotMakeAHostAdvertiseItsGuestsBridge` moves whichever thread it has into new namespaces, and lets it end. Tests beside it may have
used that thread before.

## Fix

That test runs beside no other. The lab and the history check already bring their threads back.

## Test

None of its own.

## Cost

A few seconds of the lane.
