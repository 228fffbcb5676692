# N950: a failed resume had a kept disk expire at once

## Who found it

A model tester, who was given the fixes of hosts to break. It came from N822's fix, and was never released.

## How it showed

A kept disk with `--ttl 6s` was read for 7 s. A resume then failed, and the disk went within a second.

## Cause

The resume cleared the clients' folder, whose time is that of the last use, and the record that was put back had only the time of the keep.

## Fix

That record takes in the last use.

## Test

`TestAResumeThatFailsLeavesTheDiskKept`.

## Cost

None.
