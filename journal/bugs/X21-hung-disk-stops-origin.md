# X21: a hung disk stopped a whole origin

## Who found it

It was known from [inlets.md](../inlets.md). A model tester, working on the machines part, then showed it.

## How it showed

`/healthz` and `/readyz` gave no answer at all. No race was needed: a cached page with the kernel's read-ahead mark made the read
wait for the device.

## Cause

The origin read cached pieces with a raw system call, of which Go's scheduler did not hear. The next collection waited for that
thread, and everything else for the collection.

## Fix

The unannounced read is removed. At most 128 reads that are not meant to wait are under way at once, and further pieces take the
bounded path to the disk. A link whose read hangs stops answering pings, so its host turns to the other origin.

## Test

`test/system/reads/origin-with-hung-disk-answers.sh`, run by `TestEachFixedBugStaysFixed`. It shows the bug in most runs on 352526e.

## Cost

The gain of the unannounced read, which was within the noise at 100 hosts.
