# Hosts that go, and asking hosts over their check-ins

## The problem

An origin cannot tell a dead host from one that is switched off with a kept disk, so `gc` waited for every host that had ever run ([X34](bugs/X34-gc-waits-for-a-host.md)).
Retiring one took three commands on two machines, and a publisher's key. An autoscaled farm gathers such hosts by the thousand.

## Somebody must supply the fact

No rule on the origins is safe, so there are three ways to tell them, each by a party that knows.

| Who knows | How | What it rests on |
|---|---|---|
| The host | `drain --leave`, or an ephemeral node that stops with no disks | It has no disk, and has saved that it takes no image under this ID again. Its secret proves the ID. |
| Whoever builds the machines | `node --ephemeral` | Their word that so long a silence means that the disks are gone |
| The operator, afterwards | `forget --missing-for` | Their word. Hosts that had disks need `--force`. |

**Leaving ends the ID.** I first planned a flag that `--undo` would clear. But a host attaches from memory in an outage, so one that cleared the flag and was then cut off
would have had a disk that no origin spared. With a new ID, the existing rule covers it: a host knows no image until an origin has heard of it.

**The row stays for five minutes**, and claims nothing. Otherwise the other origin could propose an older statement just afterwards, and bring the host back for good.

**Silence is counted on the log's clock**, from the entry that says that the host is no longer present. So no machine's date matters, and origins that are off or have no majority
start no count. Forgetting a host that one origin still hears is harmless, since a sweep needs every origin's news first.

## Rejected, without being built

- *Every node leaves when it stops with no disks.* That would free images for most dead hosts, but a host that has left forgets what it may boot. A farm that was switched off
  and came back without its origins could then start nothing.
- *An `ExecStop` in the unit that leaves at shutdown.* The node's own stop does it with no script, and in a container too. The unit only orders it before the network's end.
- *An ephemeral host deletes its disks after its silence,* which would make the declaration true. An outage of the origins would then kill every guest.
- *The trash's seven days for a lapsed host's images.* A fleet that loses hosts daily would hold every image for a week, which is the cost that was to go.

So one risk stands, and the manual states it: an ephemeral host that is cut off for longer than its silence can lose a removed image to `gc`.

## What 20,000 departed hosts cost

`bench/fleet -hosts 400 -departed 20000`, with a figure for each run, for one origin in 8 s of storm. The machine was busy, so only processor time, bytes and memory are given.

| | Written (MB) | Processor seconds | Peak (MB) |
|---|---|---|---|
| 0.4.0 | 118 | 6.4 | 294 |
| Now, not declared, so they still hold their images | 17, 38 | 2.3, 2.5 | 217, 285 |
| Now, ephemeral | 14 | 2.0 | 131 |
| Now, with no departed hosts | 21 | 2.3 | 129 |

Those that were not declared became cheap because nothing copies or sorts all hosts each second any more, and their memos are saved seldom. They are still in each
snapshot of the log. `forget --missing-for` removed all 20,000 in 0.39 s, and `gc` then freed their image.

## Asking a host

`drain HOST` and `hosts --image` need an answer from a host. The roll call of `gc` was already such a question, so all three are now one numbered ask over the check-in. The CI
machine needs no route to the hosts.

For `hosts --image`, hosts could have reported their share of each hot set every second. That costs all the time, and a host would have to fetch every image's plan. Asked on demand,
it fetches one plan and looks its pieces up, which also counts those that it has from other releases.

| Seconds, one run each, 8 cores | 20 hosts | 1,000 | 5,000 |
|---|---|---|---|
| `hosts` | 0.02 | 0.03 | 0.16 |
| `hosts --image`; the stand-ins answer without counting | 0.02 | 0.08 | 0.36 |
| `drain HOST`, of the real node | 0.04 | 0.04 | 0.13 |
| The same with `--undo`, which waits for the next batch of members | 0.04 | 0.11 | 0.51 |
| `drain --leave` | 0.05 | 0.06 | 0.09 |
| `gc` | 0.07 | 0.24 | 1.20 |

## Silence is no last word

A lapse first freed the host's images at once, which lost the disks of a host that was only cut off. It now starts the trash's grace
([X101](bugs/X101-cut-off-ephemeral-host.md)), and counts only time in which the origins could have heard the host
([X173](bugs/X173-pause-counts-as-silence.md)).
