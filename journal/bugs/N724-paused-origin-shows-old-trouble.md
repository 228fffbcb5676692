# N724: an origin that had been paused showed old trouble as new

## Who found it

A model tester, who was given the fixes to the commands on a host to break. 352526e has it too.

## How it showed

As [N642](N642-returning-origin-shows-old-trouble.md), three times in five.

## Cause

The report had lain in the origin's socket, so it gave the event an age of under a second.

## Fix

Every later report can move the event back. The host sends one as soon as it has checked in again.

## Test

`TestAReportThatLayInASocketIsCorrectedByTheNext`.

## Cost

Until then, about a second, the old trouble shows as new.
