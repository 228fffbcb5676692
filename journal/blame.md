# Whom the live page blames

An operator who asks why a job was slow was sent to the peers, whatever had happened. Each case has a test on real processes in Chromium, in `test/e2e/blame_test.go`.

## A pause of both origins

A peer says with each piece how long it waited for an origin, and the rest of a wait counted against the peers. My first test paused the origins for 3 s, and passed
with no fix: they got 83 to 98% of the blame. The fault needs an outage that outlasts the links. Requests are then made anew, and the last one hardly waits.

| The rule, in a pause of 12 s on six hosts | The origins' part of a guest's wait |
|---|---|
| The peer's word alone | 54 to 99%, in one run |
| Also while an origin owes the piece, or the fetch has run out of sources | 47% for one guest of 12, and 93% or more for the rest |
| Also while an origin owes the piece, or the fetch is 0.4 s old and no origin can be asked | At least 11 s for all 72 guests of 12 runs |

The second rule presumably missed a fetch that waited at a peer throughout. The third can blame absent origins for a slow peer, which is fair, since a hedge would have ended that wait.
Pieces that queue on the host behind late ones share their blame. None of this goes into what a peer is told, because hedging acts on that figure.

## A pause of the VM's node

The swarm's timers run on through a pause, so it went to whoever sent the piece. The node now takes its own stops of over 0.5 s out of each read's span.

## Jobs held up in attach

A paused node cannot see how long a request lay in its socket. So the command sends its own start, on the same machine's clock, and the boot is timed from there.
Charging the whole pause, as for [reads](bugs/X14-monitoring-misses.md), would have been only an estimate.

The origin used to take an attach from before a host's last report for a wrong clock, which would have put such a job in a storm of its own again. It now converts the host's
times by the least lag among its last eight reports. A screenshot showed the hole in that: a whole wait of 26.4 s for an image that was 16 s old. A paused origin
may have only late reports from a host. So each report of a boot in progress can now move its start back.

## Part of a storm

| Option | Verdict |
|---|---|
| Save every ended VM | A large farm would rewrite megabytes each second, on the origins' disks, in a storm. Not built. |
| Mark every storm from before the origin's start | It also marks those whose VMs are all still attached, which hosts report again. |
| Each host says up to when it has left out ended VMs | Chosen. It costs one time in a report, which hosts already saved. |

The limit on ended VMs cut storms in the same silent way, and at 10,000 it was below the large farm's 16,000 guests. It is now 20,000, and marks what it cuts.
The mark goes by one time for all images, so it may fall on an image that has lost nothing.

## The whole wait

The origins see only the end of a publish, so the publisher records how long it had run when it bound the name. A duration needs no agreement of clocks.

Which boots are the release's? Its first storm may be one smoke test, and its largest may come a day later. All of its boots never end. So they are those up to the first
two minutes with no boot. On a farm that never rests for so long, the figure keeps growing, and the storms' own figures say more.
