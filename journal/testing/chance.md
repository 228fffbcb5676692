# The new tests of 0.7.0, read and run for failures by chance

The tests and scripts that were added after 2bf03903 were read for thin margins, waits for the wrong event, and what they assume of the machine. The likeliest were then run
side by side on two to four crowded cores, in a PID namespace whose session leader was outside, with a lane's mounts.

## What broke

One script failed, and the product was at fault: [N3740](../bugs/N3740-a-lookup-waits-for-a-hung-device.md). The script was an old one, and CI's `system` lane found it.
It failed 12 times of 12, and passed 36 of 36 after the fix. No new test failed.

## What held

| Tests | Runs |
|---|---|
| The four `monitoring/blames-*`, `answers-behind-full-link`, `keys/teams-use-only-their-own-images` | 4 each, together on two cores |
| `files/buffered-write-stays-beside-an-asynchronous-one` | 19 |
| `TestTheCacheAndTheDiskAgreeOnAStoreDuringAWrite` | 50, and once under each of Linux 6.1 and 6.12 |
| `test/kubernetes`, and the tests of shares in `test/files` | 5 |
| Snapshots, Linux clones and parts in `test/e2e` | 2 or 3 |
| `TestBuckets` | 7 |
| `TestPartsStayWithTheirImage` | 3 |
| The new tests of `bucket`, `pressure`, `diskfile`, `origin`, `dashboard` and `node`, under the race detector | 4 to 100 |

One run of the teams' script, `test/kubernetes`, the shares and six tests of `test/e2e` had a umask of 077, SIGINT ignored, and a PID 1 that reaps nothing.
After `go mod download` into an empty cache, every package, its tests and csi-sanity resolved with no network. Only one kind of processor was tried.

The thinnest margin is that of `answers-behind-full-link`, whose patient call needs four round trips of 6 s, and has 60 s. The link sets that time, and not the processor.

## Doubts from reading, none of them made to happen

- An origin that cannot read an image's root page says that it has no parts. If no other origin knows better, a host then attaches the disk without them.
- `dropperWaitsForWriter` takes any sleep of the dropper for a wait on the writer's page, also that for its next notice. If the file's server stalls for 200 ms just before it sends
  one, a write that the cache has missed could be answered a moment before its page goes.

Two further faults were found by reading, and fixed afterwards. An origin that got an error from a root page answered that the image had no parts (N3741). It now says that it may have some.
And any sleep of the dropper counted as a wait for the writer's page, although it also sleeps between drops. Now only a wait in the kernel does. That second one was never reproduced, and has no test of its own.
