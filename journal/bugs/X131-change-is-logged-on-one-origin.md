# X131: a change is logged on one origin only

## Who found it

It was known from the manual and the journal, and a model reproduced it.

## How it showed

Only the origin that takes a command logs its caller. The holder of an origin's key can put entries in the farm's log with no such line.

## Cause

The line is written by the request's handler, and most entries do not name the caller.

## Fix

Each entry names its caller, and every member writes the line when it applies the entry. So the origins' own changes are logged too, such as
the adoption of a store's record. A member that takes another's log does not log again what it had applied.

A member that catches up from a snapshot has no lines for what it missed, and the majority that made those changes has them. The holder of an
origin's key can still put a false caller in an entry, or hand the others a forged snapshot. To prevent that, callers would have to sign commands,
which is a feature. The manual says so.

## Cost

About 60 bytes in each entry. An entry that an origin of 0.5.0 has proposed is logged with an empty key on the others.

## Test

`test/system/monitoring/change-is-logged-on-every-origin.sh` failed without the fix. `TestEachChangeIsAuditedOnce` covers repeats and replays.
