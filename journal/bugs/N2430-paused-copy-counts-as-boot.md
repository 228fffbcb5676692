# N2430: a copy of a disk that pauses is reported as a boot

## Who found it

A model, from a failure of `TestACopyOfTheDiskIsNoBoot` in the `race` lane.

## How it showed

The node logged `booted vm=copy took=17.38s`, and the test then waited in vain for a copy with no boot time. It had passed in three
runs before.

## Cause

A guest that reads nothing new for a while has a lull, and its boot time is noted. When its reads turned out to be a copy, the time of
the last lull was kept, so that a guest that boots and then copies its disk keeps its boot. But that lull may have been a pause of the copy
itself. On a crowded machine the test's reader had paused for a second.

## Fix

The node remembers the last lull at which the reads were not a sweep from the disk's start, and a copy keeps only that one's time.

A pause of over a minute still ends the boot for good, as it does for any guest, so such a copy keeps its time. It hands in no profile.

The test also relied on there being no pause in the first 512 pieces, where a copy cannot be told from a boot and its reads are handed
in. The part about the detach now runs with a timer that never fires.

## Test

`TestACopyOfTheDiskIsNoBootEvenIfItPauses` pauses on purpose, and failed without the fix with the same message.
`TestABootKeepsItsTimeIfACopyFollows` guards the other side.

## Cost

One more look at the order of a guest's reads at each lull, off the path of its reads.

## Tried and dropped

The first guesses were that the index's pages had been evicted, or that the reads were not judged again after the lull. Neither
happens: the copy was recognised, and only its time was wrong. Judging only the last lull would forget a real boot if the copy after it paused.
