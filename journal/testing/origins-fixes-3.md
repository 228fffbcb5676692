# Origins: a third check of the fixes

I am a model, and wrote none of these changes. I tested 461a7bc with real processes, beside 7483bd7 and the three releases.

## Finds

Both are regressions, and each has a control that passes.

**N1290 (medium for a farm on 7483bd7): a commit to an origin of 7483bd7 is never confirmed.** The command waits a minute and exits 75,
though both origins offer the image. Since N1140's fix it counts only the reply's `runs`, which that build does not send. It showed in
3 runs of 3. The releases have no last step, so an upgrade from them is not affected.

**N1291 (low): a raw disk that starts with JSON is refused as text.** It has 3 KB of JSON and then zeros, up to 1 MiB. N1201's fix
accepts a complete first value whatever follows. 352526e and 7483bd7 publish it, and `--format raw` still does.

## The tests that N1145's fix changed

| Test | Verdict |
|---|---|
| `TestAnOriginThatMayHaveLostItsTagsRemovesNothing` | Stricter: it has a second fault, and checks `verify`. |
| `TestALostCatalogueNeitherSharesNorHidesACommit` | As strict. It keeps its assertions, and now also demands the marker. |
| The simulation | As strict about all that it checked before. But it accepts a loss at every start, so it cannot catch a false one. |

I ran the catalogue's tests once with a panic on any loss, and with the story that deletes `catalog.json` also deleting `farm.json`. They passed.

## What held

- N1145: 14 stores of the four earlier builds (empty, with an image, a host, or both), each with 7 kills during the first starts.
  None was taken for damaged or copied, and `publish`, `publish --store`, `rm`, `gc` and `verify` passed. de13a33's two cases with a host did not run.
- N1145: the runbook's steps ended the refusals after a lost catalogue on a full disk, on one of two origins, and after a rotten one.
- N1162: with the other origin dead, `images --check` rewrote a deleted catalogue, and the tag outlived a restart.
- N1140: 9 commits under `--min-origins`, with an origin killed and restarted near the last step, exited 0. Those with 1 reported one copy.
- N1141, N1146: `forget` of either release in a mixed farm, and 6 rounds of forgetting a host that returned, with 12 kills. No needless row appeared.
- N1142, N1144: an old `hosts.json` was noticed once, one `forget` ended that, and the host's disk was whole.
- N1200: retiring a watched origin needed no second `forget`. I did not try skewed clocks.
- N1147: a publisher killed after its bind, alone and with a restart, tmpfs, `rm` and `gc`, or rot. The rotten image was not counted, and a repeat mended it.
- N1143: raw, qcow2, packed, sparse (500 GiB) and standard input, each open for writing, were published at once, with the right digests.
- `catalog_chaos.py`, 120 s: 28 faults, 682 commands, nothing wrong.

## Leads

- `opfuzz.py` gave no verdict in 4 runs. Three met documented refusals (`rm` in a mixed farm, no `--peers`). Seed 1291 ended with `gc` waiting for
  rows of unknown hosts, which it never forgets. I did not check that each row was needed.
- Just after a repeat had mended shared pieces, `images` showed the older image as 0/1 while `verify` passed. I did not wait for the next count.
- 7483bd7 can probably write `farm.json` with no `catalog.json`, which now counts as damage. My stores did not show it.
- If `shelve` keeps failing, as on a full disk, the origin probably reads the whole image again every 5 s.
