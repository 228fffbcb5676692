# Where `landing`'s first seconds go

## The problem

With [recipes](fewer-bytes.md), the links into the origins need 1.1 s for `landing`, and guests attached after 2.9 to 3.0 s. Nobody knew where the rest went.

## The method

A throwaway build of 809f129e logged each batch's steps in the publisher and each request in the origins. Every 50 ms it also logged each process's bytes on the network, processor time and peak memory.
Switches turned one suspect off at a time. The storm had its usual 40 hosts and 500 Mb/s for each origin, on 32 idle cores. All figures here have the tracing on.

## The timeline, with the change below

Two runs, in seconds from the publisher's start.

| Until | Run 1 | Run 2 | What sets the time |
|---|---|---|---|
| The links are full | 0.2 | 0.2 | The first segments are read, asked about and compressed |
| The last batch is cut | 1.60 | 1.61 | The links, which carry 101 and 96 MB to each origin |
| It is written | 1.92 | 2.01 | The links |
| It is durable | 2.07 | 2.15 | The buffers on the path drain, and the last recipes are made into pieces |
| The index is checked | 2.11 | 2.22 | The check. The rereading added at most 0.02 s in any of twelve runs |
| Bootable | 2.18 | 2.31 | The log |
| Attached | 2.36 | 2.38 | The storm tries every 0.1 s |

So 1.1 s is the links' floor, 0.2 comes before it and about 0.4 after the last write. **About 0.45 s goes to 25 or 30 MB that recipes could have saved.** At 0.8 to 1.2 s the origins find their verifiers crowded, and give no plans for 0.2 s.
Every batch that asks then goes whole. A verifier takes 40 to 50 ms for its batch, while its origin uses only 3 to 10 cores. The hosts, which begin to fetch then on the same 32 cores, probably take the rest. That was not measured.

Even with no waste, this design needs 1.7 s, which is 0.45 of 7247799c's 3.8. **The target of 0.5 is missed: it is about 0.63.** 7247799c was not run again beside these runs.

## What was tried

Seconds until guests attach, with every run. The first run on each fresh machine is marked, since it is always slow. There was too little time for three runs of each.

| Variant | Donors offered like pieces | MB sent | Donors checked by `/donors` | MB sent |
|---|---|---|---|---|
| Defaults | 2.57 | 99 | 3.39 (first), 2.36, 2.38 | 105, 101, 96 |
| Never relaying | 2.44 | 93 | | |
| No rule of crowding | 3.18 (first) | 79 | | |
| Neither, and recipes from the start | 2.55 | 71 | | |
| At most four batches are written whole, and the others ask for plans again | 2.38 | 92 | 2.46, 2.42 | 94, 91 |
| That, and never relaying | 2.55 | 91 | 2.38 | 86 |

**Kept: donors have a request of their own.** An offer reads each piece from the device, and again reads the whole table of each pack that has one. A donor needs neither, since the piece that it gives is checked by its own name and written anew.
`/donors` reads a donor as the recipe will, and spares it from `gc`. The round trip fell from 190 to 310 ms to 21 to 43, and the links now seldom idle. The gain for the whole is at most 0.2 s, which these few runs cannot tell from noise.
Most of the way from 3.0 s had been made before, presumably by the 24 batches under way.

**Not kept:** the limit on whole batches saved 5 MB and no time. The route made no difference that could be seen.

## What remains

[Later work](reading-beside-sending.md#landing) took up these three.

- Without the rule of crowding only 71 MB were sent, but the links then idled behind the offers of donors. **That variant has not been run with `/donors`,** and is the next thing to try.
- An origin's peak memory still rises from 85 MB to between 320 and 460, in every variant. The smaller buffers for donors did not cure it. Each of an origin's three streams may have 16 verifiers on 32 cores, each with its own buffers and encoder,
  which may explain it. On four cores the peak was 170 MB. No heap profile was taken.
- Once 24 batches are under way, a batch waits behind 48 MB in place of 16. So a link of up to about 6 Gb/s can then count as slow, and keep recipes on. This is read from the code, and was not measured.
