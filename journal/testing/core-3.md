# Testing the swarm and reads a third time

I am a model, and wrote none of the code. I tested unchanged programs on eight cores, with all files in memory: 7483bd7, and later builds with the fixes.
No read gave wrong bytes, and no confirmed data was lost. Every find breaks the 2 s of promise 4, and passed with its trigger left out.

## Finds

| ID | Trigger and result | Control | 352526e | On 31cddcf |
|---|---|---|---|---|
| N1100, medium | Two hosts of 20 are limited by a traffic class on the origins' card, or reached by a slow card that a rule on ports picks. Healthy hosts' reads take up to 8 s | 1.0 s | 1.2 s | The class passes |
| N1101, medium | Large packets are lost for 15 s. After the repair, new reads take 11 s | 0.02 s | 11 s | Passes |
| N1102, medium to low | A backup uses the origins' card by another virtual interface. Up to 3.0 s, in 4 of 4 | 1.6 s | 1.7 s | Passes |
| N1103, low | On a farm of one host, one origin crawls and the other is back from a cut of 8 s. 4.5 s | 0.04 s | 4.9 s | Passes |
| N1104, low | An origin and two hosts keep losing large packets. Up to 2.4 s in 4 of 7 runs with N1101's fix, and in none of 7 before it | 1.4 s | 1.7 s, in one lighter run | Not run |
| N1105, low to medium | Two virtual interfaces share each origin's card, at 4.3 MB/s a guest. Up to 2.9 s in 3 of 3 with N1102's fix, and 2.2 s in 1 of 4 before it | 1.7 s | 2.4 s | Found there |
| N1106, low | N1103 with a cut of 3.5 s. Up to 3.0 s, in most runs | 0.02 s | Not run | Found there |

This kernel has no VLANs, so macvlans stood for them. The causes in the scripts come from reading.

## The record

I extended the earlier recorder and checker. It ran 20 hosts and two origins under kills, pauses, cuts, crawls, lost and damaged caches and stores, and the faults below.
Seeds 11003 to 11005 ran on 7483bd7, and 11006 and 11007 on 4e852a2. 11005 and 11007 were harsh. They had 373 faults and no violation.
The earlier checker, unchanged, found none in seeds 11001 and 11002 either, with 123,731 reads and 149 faults.

| Promise | Judged | Not judged |
|---|---|---|
| 1. Right bytes | Each sector of 243,414 reads over NBD and 101,124 over vhost-user-blk. Peers flipped bits, cut pieces short, withheld them or advertised falsely | An origin that lies, other than by a damaged store |
| 2. Advertisements | 142,441 were heard on the wire, and their pieces found and hashed after a power loss, also when the cache had been damaged before the start | Those of a run of the node in which syncs failed |
| 3. Private writes | No guest read another's. 12,697 requests on the wire for a written block were refused | Whether a failed commit shares anything |
| 4. Timely reads | No promised read took over 1.2 s, and none failed. The farm sent at most 87 KiB from 10 to 12 s after the load | The sizing rule, and far origins |
| 5. Kept writes | 43 power losses, and 25 more after failed syncs. Each sector held its flushed contents or a later write, and no disk was refused | Writes that a device tears or reorders: the loss was a shutdown of ext4 |
| 6. Kept images | `rm` and `gc` under VMs; 22 tries of `publish --min-origins 1`; 18 of `forget` on a dead host, of which many met an origin that was down | Power loss on origins, clones, and `forget` of an origin |
| 7. Names and tags | Every attach, also of tags moved with `--min-origins 1` | Which image a warned attach gets |
| 8. Memory and descriptors | Nodes stayed within 84 MiB of their 128, and origins within 93. Descriptors were back within 12 of the start after 12 s | Growth over more than three minutes |

With a cache file deleted at each power loss, the checker reported all four. Its other new checks were not tried against a planted fault.
The record does not cover the target scale, the origins' load in a storm, prefetch, upgrades, keys or monitoring.

## What else held

| Trial | Worst read |
|---|---|
| N860's slow second card; routes that flap between the cards; multipath by ports, in 4 runs | 1.28 s |
| 3 to 9 origins, all but one crawling, paused, cut off or rotten, with or without a failed host: 16 runs | 1.73 s |
| An origin and two hosts lose 10 or 30% of their packets; both origins lose 2% | 1.31 s |
| An image of 4 KiB pieces, with a host and an origin crawling or paused | 0.72 s |

## Leads

- A host whose own link has 0.3 to 2 Mb/s gets up to three times the bytes that its guest needs. At 0.1 Mb/s, none of four reads had ended after 150 s.
- From reading: an only origin whose disk hangs keeps answering pings, so `nextInSweep` never looks for a holder that nobody advertised.
- From reading: a cut in the middle of a handshake leaves the link to TCP's back-off for up to 12 s, since `testPath` tends only links that are up.
- Not tried: bonds, bridges, fair queueing with pacing, and an origin that is distant by TCP's own measure.
