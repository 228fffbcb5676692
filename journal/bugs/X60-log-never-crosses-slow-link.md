# X60: a large log never crosses a slow link (fixed)

## Who found it

The council's author named it, and [a tester](../testing/breaking-the-log.md) caused it on real processes.

## How it showed

An origin of a pair was replaced, in a farm of 20,000 names, behind a link on which the log needs 8 s. After 90 s it still waited, and the farm made no change.

## Cause

Every call between members had 3 s, and a member that wakes gets the whole log in one reply.

## Fix

Only the beginning of a reply has a time limit, which grows with the request's size. After that the connection's pings find a dead member.

## Test

`fixed/x60-log-never-crosses-slow-link.sh`.
