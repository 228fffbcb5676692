# Testing jobs, and what an operator sees

A model wrote this, and none of the code. It tested 2217f6d, and then the fixes as they came, up to cc39e39.

## Finds

Each showed at least twice on real processes, and passed without its trigger. 352526e has all but N470 and N477. At cc39e39 only N478 shows.

| ID | What went wrong |
|---|---|
| N460 | `drain` hung with the host's disk, and took no effect |
| N461 | A job that failed as its node died had no trouble |
| N462 | A hung read of a guest's own writes was no trouble, and not `stuck` |
| N463 | A wait of 7 s over a restart was shown as 3.7 s |
| N464 | A deleted control socket never came back, and the host stayed ready |
| N465 | A node with an old key failed every job with exit code 1 |
| N466 | A drained host is `missing` on an origin whose disk was replaced |
| N467 | A node's restart clears `slow` at once |
| N468 | Other writes hid a flush that hung |
| N469 | A job that passed just before a restart was in trouble for an hour |
| N470 | `discard = 0` in a table cancelled `keep = true`, so `detach` deleted the disk |
| N471 | The alert for low space watched the wrong volume |
| N472 | `vms --all` took a down host's disks from the origin that knew less |
| N473 | `run` exited 1 when it could not fork |
| N474 | A guest that read over a minute after a restart stayed `interrupted` |
| N475 | A job that loses its node, and cleans up before it fails, has no trouble |
| N476 | A job that fails at once on a failed device has no trouble |
| N477 | Since N471's fix, a disk that fills quickly keeps its old free figure, and raises no alert for it |
| N478 | N469 again, if the node is killed within a second of the job's end |

## The replaced tests

| Test | Verdict |
|---|---|
| `TestDamageThatAReadFindsIsMended` | Stricter: only the read can now set off the repair |
| The scheduler's stage, for sweeps | As strict. It hides 510 asks, all to hosts while both origins are down or refuse. Its guard knows only an origin that `serves` |
| `TestAContributorMakesNoMemberOfAnOriginThatItNames` | Stricter: it also checks the members |
| `TestAVMIsOneAcrossItsNodesRestarts` | As strict, for the new rule that the longest stall counts |
| `TestTroubleOutlastsTheOrigin` | Weaker in one point: the last report repeats the stall of 10 s, so a planted loss of it passes. The old test caught that plant |
| The history check's descriptors | Weaker for packs that pile up only under load, as X39 says, and stricter at rest. Only a made-up record tries the rule at rest: both planted leaks are a node's |

## What held

- The table of a disk's life: 10,609 commands under kills, pauses and key rotations, with none wrong.
- 2,835 jobs with QEMU's client under cuts, pauses and restarts, checked against both origins. No exit code was wrong, no VM was listed
  twice, no stall of over 2.3 s went untold, and no trouble was told without a fault.
- 120 signals, sent in five ways, each reached the command once. 75 checks of roles and socket owners, 10 of `ttl`, and 28 odd API calls.
- 60 variants of a config file and two keys: 43 were read rightly, and 17 refused with the cause.
- The page in Chromium: 20 searches, a phone's width, and a paused and a killed origin.
- One-way cuts between origins showed within 10 s. A drained host sent nothing.
  `drain --wait` outlasted a restart, and ended beside a kept disk with no record.

## Leads

- A drained host that has been off for a day may be `missing` after an origin's restart. That was read in the code before N466's fix.
- `detach` and `run` still give the sum of a node's pauses. A VM that ended after a stall is not listed in trouble.
- A slow flush at a node's stop may count as a stall of guests that were still served.
- A member cannot `commit` its own disk if it gave `--socket-owner`. An immutable `vms/` fails jobs with 1 while the host is ready.
- Not tried: alerts in a running Prometheus, systemd, clock steps, and N131.
