# One placer: whole images, storms and uploads

Three faults had one cause, which was that placement stopped at a host's share and had no view of the farm.

- On 400 separate machines a warm host still fetched 108 MB in 326 reads of 4 ms each, which was 1.3 s of a median boot. Its cache had room for the image.
- In a cold storm the origins sent 12 GB where guests needed 7.4, since hosts that had finished began to place. With hosts of uneven speed they sent 600 to 714 MB, and 352 with placement off.
- A wholly new image was published, and only then warmed for 27 to 40 s. Early fetch was a second mechanism, with its own allowance, and did nothing for it.

This overturns "Why every rack" in [placement.md](placement.md), which weighed a fill against one boot. It is paid once, while nobody waits, and a release
then costs 5 s of a link. It also replaces most of [early-fetch.md](early-fetch.md).

## Filling

The placer goes on from the shares to what earlier boots read, and then to the rest of each image that fits.

40 machines with a host each, `gen:30GB`, default flags, the next release booted about 10 s after its publish. The new build is 1b1f0e2, which also has other
work. The first three rows are what filling changes.

| A host | efbb8a3 | 1b1f0e2 |
|---|---|---|
| Fetched in the storm | 99 to 111 MB | 0 to 1 MB |
| A median guest's reads over 1 ms | 355 | 18 to 30 |
| Their time | 1.75 s | 0.05 s |
| `warm --farm --wait`, which waits for the share only | 24 s | 26 s |

| Its cost, for each host | First release | Each later one |
|---|---|---|
| Network, all within the rack | 11.4 GB in, and as much out | The changes, 0.6 GB |
| Disk | 12.4 GB | The changes, until the cache is full |
| Time | 122 to 163 s, at the 70 to 90 MB/s of those machines' tunnels | Over before the storm above |
| Processor, on a busy machine over loopback | 6 to 9 CPU-s a GB. A quarter is SHA-256 and AES, and the scheduler hardly shows | |

The origins send nothing more for it. With four hosts and a 2 GiB image, each host had all of a release's 44 MB when `publish` returned, in seven publishes of eight. In the other, one lacked 1.4 MB.

**What a full cache evicts.** Filled pieces first had the lowest worth, so that they could not push out what guests had read. That was wrong: in a cache full of
old reads the fill evicted only itself, fetched the image twice over, and gave up. They now count as read, and each pass renews the pieces of the images that fit, so
the segment with most garbage goes first. Before a fill, the pass also renews the plans of the images that do not fit.

Segments are evicted whole, so live pieces go with the garbage and are fetched again. Through a cache that the image filled to 73%, twenty releases of 44 MB cost a host about
120 MB each once it was full, and the origins 44. Sixteen releases gave 115 MB after the change of worth. Compacting in the cache would save that traffic, but it is idle and stays in the rack.

**A cache on tmpfs** is filled only within an eighth of `--memory`. The first rule was to fill while half of the machine's memory was free. In the judge's `warm` storm with four
hosts, each then took all 197 MB of the changes during the publish instead of 63 to 81, which made the publish 1.1 to 2.3 s longer to save 30 MB a host in the storm. The machine was busy, but all three
pairs agreed. Forty hosts would also have asked for 52 GB of one machine. So only a host that holds the last release whole takes all the changes early.

## Storms

| Design | Verdict |
|---|---|
| Each host judges for itself | What efbb8a3 did. A host that has finished cannot see the others wait |
| An origin holds idle requests while it sees urgent ones | Not built. It is blind to a warm storm, and requests that are held or refused go on down their routes |
| **Hosts say when they are busy, and the origins tell all** | Chosen. It takes one flag each way on the check-in, sent at once |

16 hosts in racks of 4, cold, a 1 GiB image, starts spread over 15 s, origins at 200 Mb/s. Guests read 110 MB of distinct pieces. Two runs each on a busy machine:

| | Origins' MB until the last boot | Median boot, s |
|---|---|---|
| efbb8a3 | 257, 237 | 4.6, 4.8 |
| The storm rule, 34dcea8 | 145, 145 | 4.1, 4.4 |
| The same with placement off | 145, 145 | 4.2, 4.7 |

So placement adds nothing. What is left over is read-ahead, for which see [steering.md](steering.md#remote-streams).

- The scheduler lost its four constants and two clocks for judging quiet. The node keeps the same debt of 10 ms a piece and ten times a wait, but caps it at 1 s and not 5.
  The longer tail only stood in for other hosts' guests. It also outlasted the judge's 2 s of quiet, so placement could begin during the publish.
- Idle requests that are on their way when a storm begins are served. Refused, they would go round their routes and end at an origin: up to 2 MB from each of 400 hosts.
- A farm in which some guest is always booting would never place, and would stay slow for that reason. Hence the credit of two minutes. That number is a storm's
  longest spread, and was not measured.

## Uploads

A leaf of an upload is placed like one of a named image, as idle work. That removed early fetch's rate limiter, its expiring guesses and its exceptions for capped hosts.
A host follows an upload if it holds most of its share of the older pieces. The old test, any piece held, would have let an unrelated image with the same packages in.
The guess at what guests will read stays, because hosts that hold only a share need it, and it chooses what to decode.

`publish --warm` only widens the audience, and then gives the usual order. An origin used to keep an upload's last 64 to 128 MiB in memory, which is 0.3 s of a first
release, and a host that fell further behind found the pieces nowhere. A buffer as long as a commit would have cost 1 GB of new memory, so origins now read the packs being written.

With four empty hosts and a pipe of 100 MiB/s, the command returned 0.64 s after its input's 21.8 s, and the origins sent each piece once. Where the hosts share the publisher's
processors there is nothing to overlap: with eight on four busy cores it took 26 s, against 18 to publish and 5 more to warm.

## The judge's `warm` storm

Its hosts keep their data on tmpfs, so they are not filled. They gain what earlier boots read, and their shares of the changes. Four hosts on four cores of a busy machine,
with origins at 1 Gb/s, in three alternating pairs:

| | Before, 2bed9e4 | After, 34dcea8 |
|---|---|---|
| From the origins in the storm, MB | 15, 7, 9 | 1, 1, 1 |
| From the origins during the publish, MB | 98, 83, 77 | 197, 196, 197 |
| Publish, s | 8.3, 6.5, 6.1 | 8.2, 7.9, 7.8 |
| Slowest boot, s | 8.3, 5.1, 5.8 | 6.7, 7.5, 6.0 |

The boots show no gain beyond the noise. The publish is probably slower there, because the shares now arrive during it and four hosts each have a quarter of the changes to fetch on the publisher's cores.
