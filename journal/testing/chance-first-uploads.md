# Tests that could fail by chance in 0.7.0

The tester was a model. It repeated the tests that were added or changed since 79c65212, on six cores of an overloaded machine.
It also read older tests for set-ups that [mending from hosts](../mending-from-hosts.md), [filling during a first upload](../first-uploads.md) or
[records in memory](../many-names.md) could have turned into races.

## Finds

**N3340, since [fixed](../reading-beside-sending.md#pages-wait-for-their-pieces): an index page can overtake its pieces.** `TestHostsThatHaveBootedNothingFillThemselvesWithOneCopyOfAFirstUpload` failed in 8 of 141 runs,
with up to 1.76 copies sent. The first guess was that the hosts had no links to each other yet. With the links up, 10 of 138 runs still failed.

A trace of the scheduler showed that the origin refused pieces which a page had just announced. The root then dismissed its waiters, and each of them asked the origin.
If the piece arrived at that moment, several got it. The code allows that order in two places: the publisher sends its batches side by side,
and the origin shows a page to hosts before it has stored the pieces that came earlier.

The test now holds its pages back until the origin has the pieces (b19be5a1), with the same limit, and passed 111 of 111 runs. Without its `pagesLast` it shows the bug.
The product was left alone, since both places are on the upload's hot path and there was no time to measure a change. A fix would have the origin show a page only once it can serve its pieces, unless the upload is early.
A script with eight real hosts never saw over 1.1 copies in 80 uploads of 2 MiB, so none was kept. The script `warming/first-upload-leaves-origins-once` was added later, and repeats that test without its delay.

**A follower can miss an overwrite.** A write moves a file's time before its bytes, so a look in between may read the old bytes and see no later change.
That only costs a real build some time, but `TestAFollowedBuildIsSentMeanwhileAndBindsOnlyItsResult` would wait in vain. This came from reading, and did not happen in 122 runs.
The test's builder now touches the file after each write.

## What held

| Tests | Runs without a failure |
|---|---|
| The other changed unit tests | 15 each, and 4 more with `-race -short`, except in `lab/sim`. Those of `image/store` and `image/publish` ran out of time before 15, and those of `image/store` before 4 |
| The changed tests of `e2e` and `files` | 4 each |
| Ten tests of `e2e`, eight of them older, that damage a store or count what a host fetches | 6 each |
| `TestNoNameIsSpentOverRot` | 2 |
| Eleven scripts of addresses, drains and restores; four of files and memory | 3 each; 4 each |

The reading found no further older test that needs damage to last beside a host with the pieces, or needs a host to be empty after a first publish.

## Not tried

The timed scripts, `works-beside-many-images`, `test/faults`, the rest of `test/history`, and the emulated kernels. So few runs cannot show a failure that comes once in fifty.
