# N55: a writer through a shared mapping went unnoticed

## Who found it

A model tester, working on the spec part.

## How it showed

A process that had the image mapped changed its first and last sectors halfway through. Guests read the old first one and the new
last one.

## Cause

Linux moves a file's times only at the first store to a clean page, and the pages were dirty already.

## Fix

`exposeMappedWrites` asks for a read lease and gives it back at once. If the kernel grants it, nobody has the file open for
writing, and a later writer must fault its pages in. Otherwise the file is synced, which makes every page clean. tmpfs never
cleans a page, so there a file that is open for writing is refused.

A writer that the lease does not show there is caught by [N453's hashes](N453-mapped-writer-on-volatile-overlay.md).

## Test

`TestAWriterThroughAMappingIsNoticed`, on the temporary folder and on tmpfs. It fails on 352526e.

## Cost

A sync of the input, if it is open for writing or belongs to another user. On tmpfs a script must close the image before it
publishes it.

## What was tried or weighed

Holding the lease would make QEMU wait 45 s instead of failing on its lock. Refusing every file that is open for writing would
break a program that publishes its own temporary file.
