# Testing the swarm and reads

A model that had not written the code tested 2217f6d, and for its last ten minutes 1ab7bc2. Every find was shown on unchanged
programs, and passed with its trigger left out. 352526e has all of them too. Trial builds served only to trace causes.

## Finds

| ID | Promise | What goes wrong | Cause | On 1ab7bc2 |
|---|---|---|---|---|
| N400 | 4 | With a tenth of the hosts at 2 Mb/s, all in one rack, most reads on its healthy hosts take 2 to 4.4 s | `fitDemandRoom` takes waits behind slow relays for a queue, and shrinks the room | Passes: 0.96 s |
| N401 | 4 | With one origin still copying and one host at 2 Mb/s, some reads take 2 to 2.5 s | That origin's refusal uses up the deadline, so the sound one is asked at 1.2 s | Fails: 2.19 s |
| N402 | 4 | With one origin's disk hung and most pieces in its page cache, a few reads take 2 to 3.1 s | It is never suspect, and the deadline asks it again first | 1.78 s in one run |
| N404 | 4 | Reads fail with EIO beside a linked origin that has no descriptor free for 70 s | Packs in use are closed after 10 s, and EMFILE is sent as "I lack the piece" | Not run |
| N405 | 4 | N400 in a rack of four, with one origin at 2 Mb/s as well, gives 3 to 4.5 s | Suspected: `hearsay` allows for a tenth of the row to fail, not of the farm | Found there, in 5 of 9 runs |

N401, N402 and N405 show only sometimes. N403 was withdrawn: late reads beside other hosts' greedy guests showed only while several test
farms shared six cores. Run alone, four of four runs passed, with a worst read of 1.0 s.

## What held

| Trial | Result |
|---|---|
| The earlier checker on 20 hosts, seeds 4101, 4102 (harsh) and 4103. It checks promises 1 and 4 to 7 | No violation in 265,992 reads, 26,437 writes and 239 faults |
| Every read of the other trials, compared with the image | No wrong byte |
| Two hosts and an origin built to send wrong bytes | 1,536 reads, the worst 0.41 s; 131 MiB left the origins for 128, and nothing moved from 3 to 10 s after the load |
| One origin near and one 140 to 600 ms away, with the near one up, dead or paused | 9 runs on 2217f6d, the worst 1.03 s; two more gave up to 1.62 s |
| A host and an origin paused and continued several times a second | 3 runs, the worst 1.46 s |
| An origin whose disk fails every read, or stalls for 0.5 or 3 s at a time | 3 runs, the worst 1.59 s |
| A greedy guest on the same host, or on others that fill the origins' links | 4 runs, the worst 1.54 s |
| The two origins crawling in turn, on 1ab7bc2 | 2 runs, the worst 1.66 s |
| `warm --farm --wait` with a host dead, wiped or drained, or both origins restarted | 4 runs; each counted host held about its share |

## Leads

- With the only origin paused and one holder in the rack, reads took up to 30 s. They were right, and promise 4 sets no limit there.
- `warm --farm --wait` exits 0 with a dead host's share on no disk: 111 of 128 MiB. It lists the host as absent, as documented.
- On 1ab7bc2, one run each had a read of just over 2 s: one host of ten and an origin crawling (2.05 s, as X29); three hosts of a
  rack of four crawling (2.12 s); and the near origin paused with the other 140 ms away (2.15 s, not seen in three repeats).
- Not tried: advertisements on the wire, a plan's prefetch on a slow link, vhost-user-blk, `warm` while a dead host's five minutes
  end, and peers that lie in other ways than wrong bytes.
