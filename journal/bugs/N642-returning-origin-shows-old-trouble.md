# N642: an origin that returned showed old trouble as new

## Who found it

A model tester, working on the hosts part. It came with [X40](X40-workloads-changed-after-failures.md).

## How it showed

A guest's write failed while one origin was down. Over a minute later that origin came back, and called the host `faulty`, with an
error of seconds ago.

## Cause

The origin dated everything by when it heard of it. So it did for slow reads, pauses and the ends of VMs, also after a cut.

## Fix

A report has the times of the latest slow read and failure, and its own date, all on the host's clock. The origin takes each event's
age from those, so the clocks need not agree.

## Test

`TestTroubleThatAnOriginHearsOfLateKeepsItsAge` and `TestAnOriginThatReturnsLearnsWhenAGuestsWriteFailed`.

## Cost

Three optional fields in a report. An older host's trouble is dated as before.
