# Going round a lost path to the origins

## The problem

N3080: a host that lost only its path to the origins was still the root for its pieces. Other hosts would send it only what they already held. So a rack that was cut off had reads of 10 s, and a site hung.

## The design

A host that trusts no origin asks a *gateway* in an origin's place, and routes stay as they are. It finds gateways by pinging a host of its row, of another row, of its site and of another site, in rounds that grow rarer.
A pong gives the host's hops to an origin, and how long ago that origin was last heard. This is distance-vector routing, with the age in the place of DSDV's sequence number.

- A way counts only if it has worked since the host lost its own. So hosts that are cut off together never pick each other, and when the origins are down nobody finds a gateway.
- A gateway lets the caller wait only for an origin, a holder or a nearer gateway, so no requests wait in a circle.

The early search of other rows, and the rule that a full link relays while no origin is trusted, became needless.

## What went wrong on the way

| First form | What happened |
|---|---|
| A host took its next-best gateway when it lost the best | Hosts counted to infinity through each other, and guests never booted. It now forgets them all |
| A gateway that was also on the route was asked as a relay | It refused, and was not asked again in that round. Reads took up to 53 s in the simulator |
| A gateway's refusal began a sweep | The sweep waited 200 ms for each host beyond the cut |
| Silent origins excused each other, as if they were full | A cut took 1.0 s to get round in the simulator, and up to 2.0 on real processes. An origin whose ping TCP has to send again now excuses nobody |
| Sites took turns, the host's own included | The worst read at a far site took 1.2 to 1.7 s |

## Results

Eighteen hosts in three racks boot two guests each from a cold image, on four cores of a busy machine. Some lose their path after 0.7 s. Cells are their slowest boot and worst read, in seconds, from one run each.

| Cut off | 0.6.0 | Now |
|---|---|---|
| None | 5.5, 0.5 | 4.8 to 5.2, 0.3 |
| One host | 10.3, 3.8 | 3.8, 0.1; the other hosts 4.6, 0.7 |
| A rack of six | 13.3, 10.7 | 6.5, 1.6 |
| A site of six | No guest finished in 30 | 3.8, 1.4 |

In the simulator, the worst read takes 0.5 to 0.8 s and the slowest boot 1.13 to 1.22 times as long, also at a site that reaches only another site that is cut off.
With one host of 36 that reaches the origins, and half of all other paths lost, the worst read takes 1.1 s.

While the origins are down, each host pings a few more hosts, and dials up to three in a round. That cost was not measured by itself. A host of 0.6.0 is never a gateway.

## A handshake that is cut

N3081: a link whose path failed during its handshake sat out TCP's back-off, for up to 12 s. While a guest waits, such a handshake with an origin is now begun afresh after 2 s.
After a cut of 8.5 s, the read ended 4.78 s after the path came back on 0.6.0, and 0.74 s now. If only the origin's half of the handshake is lost, the host sees no failure and still waits.
