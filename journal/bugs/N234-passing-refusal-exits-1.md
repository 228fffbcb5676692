# N234: a disk that was refused for a passing error made commands exit 1

## Who found it

A model tester, working on the clients part.

## How it showed

With `vms/` read-only for a while, `run --resume` exited 1 and advised `detach --discard`. It passed once the error had gone.

## Cause

Every refusal had the code `damaged`.

## Fix

One that the node [goes on retrying](N4-passing-read-error-deletes-disk.md) is `unavailable`, exits 75 and gives no such advice.

## Test

`TestADiskIsServedAgainOnceReadErrorsEnd`.

## Cost

None.
