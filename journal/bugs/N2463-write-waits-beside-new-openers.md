# N2463: a write through the socket hangs while new processes map the file

## Who found it

A model tester, whose load had one write of 11 s with no fault.

## How it showed

One process kept a `--file` open while others came, mapped it and went. Within seconds, a write through the socket waited until the file was closed.

## Cause

Each new opener got a new lease, and the server stopped listening to the old one. If that had just been recalled, nobody released it.

## Fix

Leases no longer list openers, for [another reason](X172-open-file-misses-write.md), so one is never replaced before its release.

## Test

`test/known/fixed/n2463-*.sh`. It hung in two of two runs before the fix.

## Cost

None.

## Tried or weighed, and dropped

Letting a newcomer join the present lease was built, and passed the script too. The other fix came first, and removes the mechanism.
