# Starting jobs while the origins are away

## The problem

The README's own `run latest` started nothing in an outage. This is 399a21d on real processes, with both origins killed:

| The host | `NAME` | `TAG@DIGEST` | `TAG` |
|---|---|---|---|
| Has booted the image | Right bytes, after 0.03 s | Exit 75 after 10 s | The same |
| Has not, though its neighbour holds all of it | Exit 75 after 10 s | The same | The same |

The swarm was not at fault: it already finds any holder of a piece with no origin. Only the step from a word to a digest was missing. Origins already
sent every host the newest records, and hosts dropped them. A read also failed after 60 s without origins, though it waits ten minutes for its node.

## The design

Origins also announce where tags point, and a host keeps both in its ledger (`catalog/bulletin.go`). The ledger was chosen over a file of its own
because it has the host's ID, its farm and the removed names. One write keeps all of them consistent.

`gc` needed no change. It already assumes that a host which has checked in may have attached anything bound by then, until that host has saved the removal.

| How an attach could go wrong | What prevents it |
|---|---|
| A peer lies about a name | No peer is asked. Pieces are checked against the digest that an origin gave. |
| The name was removed | A removal that the host has heard of is final. One that it missed is found at its next check-in. Until then it gets that name's own bytes, as unconfirmed. |
| One origin lags | A tag follows only a move with a higher number. |
| An origin is on a store that is not in the log | It sends no receipt, so a host of the farm learns nothing from it, and drops any name that it contradicts. |
| The farm was rebuilt, or accepted a loss of history | The host drops all that it had heard. It also uses none of that while an origin says that it is of another farm. |
| The data folder is a copy | It takes a new ID, for which `gc` spares nothing, and drops all that it had heard. |
| A lookup saw a move before its announcement came | The answer updates the saved tag, so `--stale-ok` does not go back to the image before. |

## Weighed, and not built

- **Ask peers for names.** That would serve a host that has never met an origin. But a peer could hold back a removal or a move whatever is signed, and `gc` would spare nothing for that host.
- **Let `TAG@DIGEST` take any known image with the digest.** The bytes would be as pinned, but it would boot a build that the tag is known to have been rolled back from, which a healthy farm refuses.
  Twelve digits are also few enough for a job to forge in a commit of its own. So the last known tag must have the digest.
- **One wait of 0.5 s for all known images.** A used name has that wait, since the host has its plan. For a new release it would turn a busy origin into unconfirmed attaches with no plan, in
  the very storm that needs one. So the wait is 4 s, beyond an election and a plan's compilation, and 0.5 s once every check-in has gone unanswered.
- **Get the plan from peers.** I expected a boot with no plan to be much slower. It was not, on this network. It should matter more across sites, which I did not measure.

## Figures

Twelve hosts in two racks and two origins, with links of 1 Gb/s, on 8 cores. Nine hosts had an image of 2 GiB placed by `warm --farm`. Three new, empty hosts then each
attached `latest --stale-ok` and replayed a boot of 350 MB, which thinks for 1.65 s and checks every byte. Each row is one round, in the order run, in seconds.

| The origins are | Attach | Boot after it | Worst read | Detach |
|---|---|---|---|---|
| Healthy | 0.02 | 2.36 to 2.49 | 0.13 | 0.02 |
| Killed | 0.01 to 0.02 | 2.05 to 2.13 | 0.05 | 0.02 |
| Healthy | 0.02 to 0.03 | 2.15 to 2.45 | 0.13 | 0.02 |
| Just paused | 4.02 | 2.04 to 2.16 | 0.03 | 0.40 |
| Paused for 8 s | 0.52 | 2.22 to 2.26 | 0.04 | 3.02 |
| Cut off for 8 s | 0.52 | 2.26 to 2.28 | 0.04 | 3.02 |
| Healthy | 0.02 to 0.03 | 2.30 to 2.47 | 0.11 | 0.03 |
| Killed | 0.02 | 2.13 to 2.16 | 0.03 | 0.02 |

I did not find out why the healthy boots are the slower ones. A read of pieces that no host held outlasted an outage of 90 s, and got the right bytes.

## What is left

- A host that has never reached an origin knows no image and no peer.
- `detach` still gives silent origins 3 s to take the boot's profile.
- The history check's planted bug `names-wait`, in which an origin refuses unconfirmed names, no longer did harm, since the host did without the origin. The plant now makes the host deaf too.
