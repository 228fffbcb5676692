# N4: a moment of read errors led to a sound disk's deletion

## Who found it

A model tester, working on the machines part.

## How it showed

The node started while its device failed reads. Ten seconds after it had recovered, a plain `detach` deleted a kept disk.

## Cause

As in [N3](N3-detach-deletes-disk-without-record.md), and only `attach` ever read the record again. The same mistake was in the
time to live: a failed `stat` of `clients/` counted as a disk that had never been used.

## Fix

The sweep tries again to serve any disk that was refused with an error of the system other than a missing file, so a waiting guest
gets its disk back with no command. A last use that cannot be read counts as now.

## Test

`TestADiskIsServedAgainOnceReadErrorsEnd` and `TestALastUseThatCannotBeReadIsNotLongAgo`.

## Cost

A sick device is read again every second, for at most a tenth of the time.

## Tried or weighed, and dropped

Trying damaged or missing files in the sweep too could open an overlay that someone is halfway through restoring.
