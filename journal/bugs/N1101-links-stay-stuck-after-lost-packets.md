# N1101: links stay stuck after a time in which large packets were lost

## Who found it

A model tester, working on the swarm. 352526e has it too.

## How it showed

A switch dropped large packets for 15 s, as a wrong MTU does. A second after it was mended, new reads took 11 s. After 28 s of the fault they took 24 s.

## Cause

The server's TCP backed off, with the pong behind a lost piece. The caller's small probes were still acknowledged, so it took the server
for merely slow, and kept the link for a minute.

## Fix

A caller that hears nothing already sends an empty `Cancel` each second. On that, the server resets the link if TCP has lost the same packet three times running.
The wire is unchanged, so callers of 352526e gain too. The tester's script then had a worst read of 0.01 s, in eight runs with faults of 6 to 28 s.

## Test

`TestACallerThatTestsItsPathIsResetOnceLargePacketsStayLost` fails without the fix.

## Cost

One system call for each probe. A link that is so full that it loses one packet three times is dialled again, and its open requests are repeated.

## Weighed, and not built

`TCP_USER_TIMEOUT` would also close the links of paused or starved callers, whose handshakes would then starve them further.
