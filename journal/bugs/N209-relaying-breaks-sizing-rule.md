# N209: relaying takes a share of the link that the sizing rule leaves out

## Who found it

A model tester, working on the core.

## How it showed

Eight hosts each have one guest, with different reads, and links of 7.5 MB/s where the rule asks for 5. With no fault, 172 of 1,357
reads took over 2 s, and the worst 3.85 s.

## Cause

A host also received what it relayed, which was over half of its link. The rule was measured with all guests on one host.
And before any read was late, read-ahead had asked for 12 MB through each host, its own and others', which nothing took back.

## Fix

`sched/full_link.go`. A host takes its link to be full when most peers' latest answers queued on their way, which one slow peer cannot
bring about. If its guests are behind as well, it cancels the guesses in flight. Once a read has waited 400 ms on the host, it also
refuses to begin relaying, and starts no guess, until a second after the shortage.

## State

Narrowed, and open. At 7.5 MB/s none of 2,491 reads was late, and the worst took 1.74 s. At the rule's own 5 MB/s, 42 of 1,655 were
late, up to 2.81 s, all begun in the load's first half second. A host also still relays for 20 s after it has suspected an origin.
`test/known/n209-*.sh` shows the first of these.

## Tests

`TestRelayingLeavesGuestsTheirLink` in the simulator, and the scenarios in `full-link`.

## Cost

While a host's link is full, a piece may enter its rack more than once, and each refusal costs the asker a round trip.
In the simulator each piece still left the origins once.

## What was tried

| Design | Result |
|---|---|
| The average queue among hosts as the sign of a full link | One crawling host raises it, and so does distance: with 50 ms between hosts the worst simulated read went from 1.1 to 2.2 s |
| No memory of the shortage | Relief ended the refusals, and the worst simulated read at 5 MB/s was 2.4 s |
| Refusing after 100 or 200 ms, or while an origin is suspect | With a crawling or paused origin and host, simulated reads took up to 4.6 s |
| Refusing alone, with guesses left in flight | 28 late reads at 7.5 MB/s, and 159 at 5 |
