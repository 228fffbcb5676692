# Mending from hosts

## The problem

A piece that had rotted on every origin was lost until someone published its bytes again (N3041), although each rack holds a copy of an image that is in use. An overlay on such a base could not be published at all.

## The design

When no other origin supplies what an image lacks, the origin asks the hosts (89fa3afc). That covers the census, and so the scrub and guests' reads, and also a publish's check. `go doc ./internal/origin/salvage` has the rules.

| Option | Why not |
|---|---|
| Announce the lost pieces, and have hosts upload them | It needs new messages, a way for hosts to write to a store, and something that keeps 1,000 hosts from all sending one piece |
| Ask only each piece's delegates | It misses what guests have read and what hosts have prefetched, and shares move when hosts come and go |
| **Ask every host for what it holds, rack by rack** | Chosen. It is the request that hosts make of each other, so hosts of 0.6.0 answer it too, as one trial showed |

The costs are bounded for the case in which nobody has the pieces, which recurs once a minute for as long as the image is damaged. A host is left after 512 refusals in a row or 2 s of silence, 32 are asked at once, and a piece that
none had is not sought again for 10 s. So a search of 1,000 hosts makes at most about half a million requests of 52 bytes. It was not run on more than ten hosts, and nothing was timed.

A publish that meets such rot now waits for that search before it reads its source again.

## What it changed in the tests

Five tests needed a piece to stay lost while a host could hold it. One failed because the origin had mended the index's root from the host, and so called its store readable again. They now keep the origins from the hosts, and check what they did before.
`TestOriginsMendFromHostsWhatAllOfThemHaveLost` is the new case.

## Only what the origin had

At first the origin also asked for an image that only a VM told of, as after a restore from an older backup. It got the index's root and little else. `verify` and `backup` excuse such an image only while
the store has nothing of it, so both failed until the disk was detached (N3210). The hosts are now asked only for an image that has a record or its root in the store.
