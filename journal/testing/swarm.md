# Testing the swarm after the fixes to full links

A model that had not written the code tested 9d9d585, on unchanged programs. Both finds come from `link/uplink.go`.
Each passed with its trigger left out, and on 352526e (one run of each).

## Finds

| ID | Promise | What goes wrong | Cause | Runs |
|---|---|---|---|---|
| N600 | 4 | Ten of 100 hosts on the origins' Ethernet lose power during boots. From 50 s later, an origin sends no piece for 3 s at a time. With the other origin down, 4 KiB reads on an idle farm take 2.8 to 3.1 s; with it up, 0.6 s | `measure` takes retransmissions that wait for ARP for a queue at the card | 2 of 2, with jumbo frames. With an MTU of 1500, 20 dead hosts were just too few |
| N601 | 4 | Four other TCP streams, such as a backup, share an origin's first-in-first-out link of 250 or 500 Mb/s, which has 7.8 MB/s a guest. The origin keeps about 30% of it (352526e: 70%), and reads take up to 3.3 s | The limit is 8 ms of the origin's own rate, so a longer queue of others' packets shrinks both | 3 of 3. One stream did no harm |

N601 breaks the promise only if the sizing rule means the link, and not what others leave of it.

## What held

The record was checked for right bytes (promise 1), private and kept writes (3 and 5, without power loss), reads within 2 s and no
failed read (4), kept images (6), names and tags (7), the cache's size, and crashes. Advertisements (2), a quiet farm and memory (8) were not checked.

| Trial | Result |
|---|---|
| The earlier checker: 20 hosts with seeds 6001 and 6002 (harsh), and 30 with 6003. Kills, pauses, cuts, crawls, deleted and damaged caches, and emptied, old and damaged origins | No violation in 254,207 reads, 25,168 writes and 217 faults. The worst promised read took 1.21 s |
| Every read of the other trials, compared with the image | No wrong byte, and no error |
| Greedy guests on other hosts fill the origin's link, while healthy hosts read ahead or follow a plan | Of over a dozen runs, one had late reads on healthy hosts, two of 2.2 s; see the leads |

## The changed tests

- `full-link-relays-for-a-doubted-origin`: the system was wrong, and the scenario had recorded that. Its successor has the same steps and an
  exact transcript, so it is as strict. With the old rule put back, it fails, and so does the simulator's paused origin, with a read of 2.47 s.
- The stage now gives pieces their real size, which is stricter. It also presets `intake.most` to 1 GiB, a state that no host starts in.
  That keeps the old transcripts exact. Without it, only the files `budget` and `sharing` differ, and their first differences are the intended smaller first burst.
  Only four scenarios meet the new limit, and none of those has a failed peer.
- One gap is older: all scenarios pass, at 2217f6d too, if `declinesRelaying` no longer needs a trusted origin.

## Leads

- `Link.nextLine` puts prefetch that is back from the disk first, and `uplink.poll` ranks a link by that piece. So the link's demand waits
  behind every other link's. With one origin, a cold store and 4.7 to 7.8 MB/s a guest, some links got next to nothing for up to 2.9 s, and
  several runs had late reads, up to 4.2 s. But one run with a warm store was late too, the disk was shared, and the runs with the store in
  memory passed even when every piece took the disk's path. Repeat it on an origin with a slow disk of its own.
- Not tried: placement that starves on a full link; a guess that blocks its lane; `passStraggler`'s extra traffic; and a paused only origin,
  for which promise 4 sets no limit. Nor was `declinesRelaying` beside a doubted origin, on real hosts with full links.
- Not tried: N600 with both origins up at the target size, and N601 on a card of 1 Gb/s or more or with a fair queue.
