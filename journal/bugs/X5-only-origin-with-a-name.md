# X5: a name that only one origin had is lost with its disk

## Who found it

It was already known.

## How it showed

`publish --min-origins 1` succeeds while the other origin is down. The first then loses its disk, and the name can be bound to other
bytes.

## Cause

The command asked for one copy, and that copy is gone.

## Why two lone writers could not fix it

The origins' disks are then exactly as if the command had never run, and in that history the name must be free. Hosts that have used
the name refuse the new bytes.

## Tried

Hosts could serve as a second copy of names, but there may be none up, and a node's key could then block a name. Without
`--min-origins` every origin has the name before the command returns.

The origin that is left can tell that it [missed a stretch of the other's life](X4-lost-origin-knew-a-host.md), but not which names were
given in it. It could refuse every new name until the operator's word. That stops publishing after each lost disk, brings no image
back, and leaves the name just as free once the word is given.

## The fix: one log

Only [the log](../one-log.md) binds a name, and an entry is on a majority of the members before the command returns. `--min-origins` now counts only copies of the pieces.
So the name outlives its only copy, `images --check` fails, and the same publish mends it.

`fixed/x5-only-copy-of-name-is-lost.sh` checks a pair, and a farm with a witness.

A pair with no witness refuses the publish while an origin is down.

## What stays open

Under `--min-origins 1` the operator asks for success with one copy, and no design keeps data whose only disk is lost. Freeing the name instead would let it mean other bytes.
`x5-single-copy-is-lost.sh` shows it.
