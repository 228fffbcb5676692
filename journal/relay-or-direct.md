# Relay or direct

[A later change](reading-beside-sending.md#the-route) repaired the laps, and tries the direct way only on full links.

## The problem

Since [skimming](skimming.md#sending-once), a new piece went to one origin, which passed it on. That halves what the publisher sends. But each origin must receive every piece either way, and the relay shares the origins' outgoing links
with the hosts that fetch the release meanwhile. On slow origins' links a study of 7247799c lost a quarter by it.

## The options

| Option | Why not |
|---|---|
| Look at the queue of the publisher's network card | The limit is often beyond the card: a VM's allowance, or an office's uplink |
| Have the origin say when its relay blocks | It needs a new message, and with equal links the two flows block by chance |
| **Time a lap in each way** (70d13d0e) | Chosen. `upload/route.go` needs nothing of the origins, so it works with those of 0.6.0 |

An upload relays its first 24 MiB, so a small one goes as before. It then sends 24 MiB directly, and gives that up as soon as relaying has proved 1.3 times as quick. The other way is tried again after 16 laps, then 64, and so on, unless the direct way keeps up with the publisher.

## Figures

Seconds on four cores of a busy machine, in turns, with every run.

| Case | Always relaying | Now |
|---|---|---|
| A next release until guests attach, with 3 hosts that fetch it meanwhile, and 125 Mb/s for each origin. The same build, but for the route | 12.9, 13.4 | 9.3, 10.8 |
| `bench/relay.sh 200 10000 500`, with slow origins and no hosts. The first column is 7247799c | 3.86, 3.95, 3.88 | 3.89, 3.86, 3.91 |
| `bench/relay.sh 200 1000 10000`, with a slow publisher. Likewise | 2.12, 2.06, 2.07 | 2.27, 2.28, 2.30 |

So the gain comes only where hosts use the origins' links, which is every real release. There were two pairs of those runs, and not three. **Where the publisher's link is the limit, the trial costs 28 MB, or 0.2 s at 1 Gb/s,** for each time that it is made.

Laps count the bytes on the wire. If [recipes](fewer-bytes.md) begin or end between two laps, the comparison can be wrong until the next trial.
