# Testing the fixes to the commands on a host

A model wrote this, and none of the code. It tested the fixes of N330, N346 and N640 to N649, at ed199b5, a160bc3 and e51a2af.

## Finds

Each showed on real processes, and passed without its trigger. None loses data or gives wrong bytes.

| ID | What went wrong | Seen | In 352526e |
|---|---|---|---|
| N725 | With caches full of old releases and one host of six down, `warm --farm --wait` exits 1. What a host fetches in another's place lacks a share's worth, so it is evicted first | 6 of 8 | Not tried; it stands in for nobody |
| N721 | Hosts that are away at the order and return during the wait make it exit 1 with "raise --cache-size". A repeat succeeds | 4 of 4 | No |
| N720 | It gives up on a host that fetched 205 MiB of the hot set in those ten minutes | 2 of 2 | It has no limit |
| N722 | N646 remains for a host that was once installed anew at its address: `drained` for `missing`, or the reverse | 3 of 3 | Yes |
| N723 | `qemu-io` on `{uri}` gets EIO in a quick restart and reconnects, so its job exits 1 with no trouble | 5 of 5 | Yes |
| N724 | N642 remains for an origin that was paused | 3 of 5 | Yes |

N725's script is a trimmed copy of the one that showed it, and has not been run. Its cause, and N724's, were only read in the code.
N723 also contradicts docs/hypervisors.md, which says that such a client gets errors "from then on".

## The changed tests

| Test | Verdict |
|---|---|
| `packaging/alerts_test.yml` | Stricter. It fails 7 of 8 wrong rules for a host's low space, among them the two that it used to pass. It passes one that ignores an older node's free space |
| `TestAWaitForWarmingEndsOnceNoHostGetsFurther` | Stricter: it only gained a case |
| `TestAHostWhoseVMsFolderIsImmutableSendsJobsAway` | As strict: the same body, as a helper |
| `life_test.go`, `run_test.go` and `fakeWatch` | As strict: only their plumbing changed |

## What held

- 39 warmings, by `warm` and `publish --warm`, under kills, pauses, drains, deleted caches and restarts of nodes and origins. After 33,
  all 256 reads worked with no origin. Five exited 0 and then had 1 to 7 failed reads, and one exited 1. Those six had a host away and
  nearly full caches, which fits N725.
- With two or three hosts of eight dead and room in the caches, every read worked with no origin, in 4 runs (N640).
- One warming each passed across an origin's stall, its restart, a rack's cut of 22 s, and a host's death beside a paused origin.
- 18 releases were warmed through full caches, with a slow host or a large hot set (N648).
- `status`, `vms`, `drain`, `/metrics`, `/healthz` and `/readyz` were right on a frozen disk, under each of 9 kinds of work (N645).
- With no `/bin/cat`, 40 signals sent in four ways each reached the command once (N330).
- N649's script passes, and N646 stays fixed if the origin stops 1.5 s after the drain.

## Leads

- After an exit 0 beside an absent host, reads may evict the pieces held in its place at once. Check that again after N725's fix.
- `SwarmbootGuestErrors` may fire again when an origin that was cut off counts old errors. No alert was tried in a running Prometheus.
- `attach --resume` makes its sockets outside the code that N644 changed, and may still exit 1.
- Two orders for one image share one flag for sparing, so the first to end may release the other's.
- Only read, and not tried: N641, N643, N644, N647 and warming in a mixed farm.
