# N2221: a publish gives up on a slow link

## Who found it

A model that staged a slow publisher for the history check.

## How it showed

`publish --early` over 2 Mb/s exited 75 with "client connection lost", while both origins were up. In one run each, it failed when the link's queue held 1 or 4 MB, and succeeded with 100 kB.

## Cause

Inferred from that error: a client drops an origin that sends nothing for 7 s, and its ping waits behind its own upload.

## State

**Open.** No fix was built. Nothing is lost, and the exit code is right. A longer limit would delay every command beside a dead origin.
The next thing to try is bounding what a publisher has in flight by the link's measured rate.

## Test

`test/known/n2221-publish-gives-up-on-a-slow-link.sh`.
