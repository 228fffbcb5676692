# X140: a kill can put all of a host's disks in doubt

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

A node is killed and comes back with another `/dev/shm`. `detach` of an idle disk exits 75.

## Cause

The data folder can look the same whether a disk was idle, or had a reader while the folder took no change. Only the seal tells, and
it has gone.

## Fix

None. Deleting the disk would be wrong in the second history, and refusing such readers would keep anyone from copying a disk off a
failing host. [The design](../unsure-clients.md) has the other options.

## Test

`test/known/x140-*.sh` is expected to fail.

## Cost

None.

## Tried or weighed, and dropped

A seal for each disk would spare the neighbours of one unnoted reader. It would not help a container, and a folder that takes no
change usually holds all the disks.

A build that kept the seal in the data folder passed the script, and failed N1130's. A folder that takes no change cannot lose its seal, so the node had to turn
the reader away, and the disk could not be copied off. A second seal there ends the same way, since both must go before such a reader is served.
