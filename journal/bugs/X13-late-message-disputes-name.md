# X13: a late message from a lost disk disputed a confirmed name

## Who found it

The catalogue's simulation, in earlier testing.

## How it showed

An origin decided a name and lost its disk. Its replacement bound other bytes, and then the first message landed.

## Cause

An origin took facts from any process.

## Fix

An origin ignores requests and replies from a run once another has answered at its address. A publish binds on each origin in turn,
so each has met the replacement before the name is confirmed.

This needs the origin to have had one answer from the lost run. If it never had, as across a one-way cut for that run's whole life,
the name still ends up disputed and refused. No guest gets other bytes.

## Test

`TestALateMessageFromALostDiskDisputesNothing`. No script with real processes shows the bug, or what is left of it.

## Cost

None.

## Tried or weighed, and dropped

Taking facts only from runs that have answered would close the rest. But every restart would then wait to be called back, and a
one-way cut would keep an origin from ever catching up.
