# N90: a stalled log hung jobs, writes and commands

## Who found it

A model tester, working on the jobs part.

## How it showed

Once the pipe of a daemon's log was full, every caller that logged hung, while the health checks passed.

## Cause

Lines were written in the caller's goroutine, under the handler's lock.

## Fix

`logqueue` holds up to 1 MiB of lines for one writing goroutine, drops the rest, and logs their number when the reader is back. A
line with none before it is waited for 50 ms, so that a reader that keeps up has it before a crash. A command that ends waits 2 s
for the queue.

## Test

`TestALogsReaderMayStallOrEnd/stalls`, which fails on 352526e, and the tests of `logqueue`.

## Cost

Lines are lost while a reader is over 1 MiB behind, or stalled for 2 s at the end. The first line of a stall takes 50 ms.

## What was tried or weighed

A queue that never waits would lose the last lines before a kill, which are the ones that an operator wants.
