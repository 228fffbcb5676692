# X131: a change is logged on one origin only

## Who found it

It was known from the manual and the journal, and a model reproduced it.

## How it showed

Only the origin that takes a command logs its caller. The holder of an origin's key can put entries in the farm's log with no such line.

## Cause

The line is written by the request's handler, and most entries do not name the caller.

## Why it is open

The manual promises only that some origin logs a change, and says that one by an origin's key need not be logged. A record that a member
cannot forge or skip needs commands signed by their callers, and snapshots that are checked against them. That is a feature, and no fix was
built. The two commands that no origin logged are fixed under X198.

## Test

`test/known/x131-change-is-logged-on-one-origin.sh` is expected to fail.
