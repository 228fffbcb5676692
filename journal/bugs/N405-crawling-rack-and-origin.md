# N405: a crawling rack and origin make reads late (open)

## Who found it

A model tester, working on the core. 352526e has it too.

## How it shows

Three hosts of a rack of four, in a farm of 30, and one origin crawl at 2 Mb/s. In five of nine runs of `test/known/n405-*.sh`,
reads on the rack's healthy host took 3 to 4.5 s. On 352526e they took 6.5 s.

## Cause

Not traced. `hearsay` allows for a tenth of the row failing, and the promise for a tenth of the farm. So the crawling relays' waits
may pass for the origins' queues.

## State

Open. The tester's trial build without `hearsay` had 2.2 to 2.5 s in three runs. Nothing else was tried.
