# N73: a hung cache device hung reads beside an idle origin

## Who found it

A model tester, working on the machines, core, review part.

## How it showed

With only the cache's device stopped, a guest's read had no answer after 15 s.

## Cause

`Cache.get` first read with `RWF_NOWAIT` on its caller's goroutine, with no limit. That flag does not keep the kernel from
starting read-ahead, which sleeps on the extent tree or the device's queue.

## Fix

Every read of the cache's disk goes through `readPatiently`: on a goroutine of its own, at most 32 at once, and given up after 200
ms. While one is overdue, none is tried. A wait for a processor stretches the 200 ms, so that a starved host does not take its
cache for hung.

## Test

`TestAReadThatIsNotToWaitMayHangAllTheSame`. It fails on 352526e.

## Cost

A hand-off and a copy for each piece that is read from the cache. While a read is overdue, pieces in the kernel's memory are
fetched again too.

## What was tried or weighed

Asking `cachestat` first is too little, since a resident page can carry the mark that starts read-ahead, and any other reader of
the file can leave one. `FADV_RANDOM` does not clear it. A mapping would turn the sleep into a page fault, of which Go's scheduler
does not hear.
