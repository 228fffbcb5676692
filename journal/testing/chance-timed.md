# The timed scripts' margins, and chance in twelve subjects of scripts

A model ran the lane `timed` 9 times on four cores, while the rest of the machine had a load average of 100 to 390. No script failed. The last run failed a check of the known issues, which had just gained an entry with no script.
It also read and ran the other scripts of `log`, `memory`, `monitoring`, `names`, `network`, `publish`, `reads`, `restores`, `sources`, `space`, `upgrades` and `warming`. The product was not changed.

## What broke

| Script | Cause | Change |
|---|---|---|
| N1860's, which came within 55 ms of its limit | [N3840](../bugs/N3840-origins-calls-share-a-readers-link.md), shown by counting each connection's bytes | The reader has a link of its own |
| `restores/remount-and-move-need-no-operator`, once | [N3841](../bugs/N3841-a-file-system-outlasts-its-killed-origin.md), inferred | It waits until it can unmount |

## Margins of the scripts that must pass

Each farm had the four cores to itself, apart from a few light scripts in some runs.

| Script | Runs | Measured | Limit |
|---|---|---|---|
| N1105, worst read | 13 | 1.53 to 1.77 s | 2 s |
| X28, worst read | 13 | 1.54 to 1.73 s | 2 s |
| N760, worst read | 13 | 1.40 to 1.66 s | 2 s |
| N861, worst read | 13 | 1.40 to 1.62 s | 2 s |
| N862, worst read | 13 | 1.43 to 1.59 s | 2 s |
| N402, worst read | 16 | 0.64 to 1.51 s | 2 s |
| N1100, worst read | 16 | 0.55 to 1.47 s | 2 s |
| N1704, worst read | 9 | 0.58 to 1.20 s | 2 s |
| N3080, worst read | 9 | 0.78 to 1.05 s | 2 s |
| N3081, worst read | 9 | 0.01 to 0.85 s | 2 s |
| N601, reads made | 9 | 607 to 765 | At least 500 |
| N1706, memory | 9 | 209 to 213 MiB | 256 MiB |
| X71, time to refuse | 9 | 0.433 to 0.619 s | 5 s |

In X28, N1105 and N861 the median read takes 1.2 s, which is what the link needs for its bytes. So a stall of the machine of 0.4 s can fail them.
A real-time process that watched two of these cores was never held up for more than 48 ms.

**With three such farms on the four cores, the margins go.** N861 had late reads in 2 runs of 27, of up to 2.18 s. N760 reached 1.95 s, and X28 1.85 s.
Traces of N861's slowest passing runs show why. The hosts' allowance for starvation rose from about 20 ms to between 120 and 200, and their windows grow until a piece takes that much longer.
So the queue moved from the hosts to the origin, where a piece waited 250 to 600 ms. Steering the window by what answers really take might cure it. That was not tried,
since the same allowance shapes every storm on starved hosts, and there was no time to measure those. CI gives each of these farms eight cores.

## The open bugs

The aim is ten runs of each with no read over 1.6 s. Cells are each run's worst read in seconds, in order.

| Script | Worst reads | Runs over 1.6 s | Over 2 s |
|---|---|---|---|
| N209 | 1.68, 1.62, 1.70, 1.79, 1.64, 1.91, 1.62, 1.59, 2.15, 1.72 | 9 | 1 |
| X29 | 2.88, 1.70, 1.92, 1.62, 3.85, 1.72, 1.69, 1.64, 1.71, 1.72 | 10 | 2 |
| X187, crawling rack | 2.05, 2.02, 1.95, 2.12, 1.71, 1.90, 1.70, 1.99, 1.84, 2.17 | 10 | 4 |
| X187, pauses | 1.51, 1.51, 1.46, 1.42, 1.59, 1.47, 1.46, 1.45, 1.46, 1.49 | 0 | 0 |
| N1104 | 1.32, 1.01, 1.40, 1.16, 1.17, 1.43, 1.02, 1.52, 1.53, 1.11 | 0 | 0 |
| X27 | 0.77, 0.69, 0.55, 0.58, 0.51, 0.87, 0.72, 0.66, 1.08, 0.56 | 0 | 0 |

N863's script counts copies, and gave 1.07, 1.01, 1.06, 1.10, 1.08, 1.05, 1.07, 1.06, 1.04, 1.02, against a limit of 1.5.
All stay marked as open. Those that held here have reached their limits, or nearly, on more crowded cores: see [origins-word](../origins-word.md) and [dropping-cards](../dropping-cards.md).

## The other scripts

All of these runs had two cores.

| How they ran | Runs | Failed |
|---|---|---|
| Ten at once | 3 | N3841, once |
| Twelve at once, while random processes were stopped for 50 to 500 ms | 1 | None |
| Eight at once, in one run with each wait's share of its limit logged | 2 | None |
| Twenty at once, with sleeps of up to 400 ms planted before locks | 1 | Two, below |
| Twenty or more at once, with one member's calls and saves 150 to 350 ms late: the witness, the first origin, the second | 1 each | Two set-ups ran out of time, at 24 scripts on two cores |

The last three rows left out the heaviest scripts. With the planted sleeps, a script of 140 rounds ran out of its five minutes. And in `network/host-offers-address-of-its-site` one host offered its tunnel's address.
From reading, the cause is that a first survey gives the other origins' names 250 ms once it has one route, and is repeated only after a minute. A slow name server could do the same to a user. It is unchanged.

Only one wait came near its limit. In `log/distant-member-regains-vote` a tag must move within 15 s of an origin's stop, beside a witness that is 400 ms away. If that origin led, the election takes about four terms,
since the first ones time out before a vote can return. In 71 such stops the tag moved after 8.1 to 14.3 s, at the second try in 70 and at the third in one. The script has time for four tries.

Random bytes are seldom taken for a known kind of file: 3 of a million heads were.
