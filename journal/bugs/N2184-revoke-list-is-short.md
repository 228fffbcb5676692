# N2184: `revoke --list` passes off an old list as whole

## Who found it

A model tester, working on the operator's tools.

## How it showed

One origin of a pair returned on a backup while the other was down. `revoke --list` lacked a confirmed revocation, and exited 0 with no
warning.

## Cause

The command took the union of whichever members answered.

## Fix

A confirmed revocation is on two members. So the command prints the list and exits 75 if two members are silent, or if one is silent
and another has yet to catch up.

## Test

`test/known/fixed/n2184-*.sh`, which failed without the fix. N1763's script asks a lone witness, and so now expects 75.

## Cost

The exit code changes in those cases. A member of 0.5.0 does not say that it has yet to catch up.

## Tried and dropped

Exiting 75 whenever a member is silent was weighed. One silent member beside sound ones hides nothing.
