# 0.7.0 on separate machines

## The questions, written before any machine was borrowed

One machine of 32 cores can answer none of these, since 40 hosts' guests fill it.

1. **How near is the large farm to 30 s, with a year of releases in the store, and jobs and commits running?** [Its densest hosts decided it before](whole-wait.md#a-fifth-of-the-large-farm), and a twentieth of the farm has such hosts
   in every site. So 50 machines answer it, unless it comes near the target.
2. **What is the whole wait of a next release on 400 hosts, beside 7247799c?** The builds have [never taken turns at that size](where-the-time-goes-2.md), and [on 100 hosts](where-the-time-goes-3.md) the machines grew slower between the turns.
   This time they alternate, release by release. It needs 200 machines.
3. **Do 1,000 nodes keep the 2 s while a tenth of them and an origin die?** They have only run [without failures](whole-wait.md#1000-nodes), and then three reads were late. The same 200 machines answer it.

All three ran 8af9a45c, with the steps of [bench/machines.sh](../bench/machines.sh), on VMs whose traffic goes through tunnels on their own cores. No machine was left out, every record came back, and no guest read a wrong byte.
Times are in seconds, and each cell has its runs in their order.

## 400 hosts, in turn with 7247799c

The farm is that of [the first table](where-the-time-goes.md#the-method): 800 guests, 200 machines of 4 cores, and a generated image of 30 GB of which each release rewrites 4%. Each build had its own nodes on the same machines, and the same publishers and files.
Releases landed 50 s apart, 0.7.0 first, after each farm had been warmed and had booted once. The publisher read its file just before each run.

Two things differ from a real farm, both because a machine's disk holds 24 GB. Each cache had 4 GiB, so a host held its share and what boots read, and not the whole image. And each build had its own two origins.

| | 0.7.0 | 7247799c | A local disk |
|---|---|---|---|
| **The whole wait** | **23.3, 25.4, 23.1** | **38.2, 29.5, 45.0** | |
| 90% of the hosts have booted | 18.3, 18.5, 20.5 | 26.6, 25.2, 28.9 | |
| The publisher has read its file | 6.6, 6.4, 10.1 | 13.7, 13.2, 17.1 | |
| Half of the hosts have attached | 8.3, 8.3, 11.4 | 15.1, 14.6, 18.8 | |
| The publish is safe | 11.1, 12.7, 12.4 | 26.1, 25.0, 31.8 | |
| The boot, from the attach: half | 8.4, 8.8, 7.6 | 9.3, 9.2, 8.6 | 7.0 |
| The last | 15.0, 16.8, 11.6 | 23.0, 14.9, 26.0 | 18.9 |
| A guest's wait for reads; for flushes, up to the 90% | 4.1, 4.4, 3.2; 0.53, 0.51, 0.49 | 4.6, 4.6, 4.1; 0.73, 0.67, 0.63 | |
| The worst read | 0.36, 0.41, 0.29 | 0.44, 0.40, 0.46 | 0.20 |
| The publisher's CPU-s; the cores that it uses, of 8 | 35, 31, 36; 4.6, 4.0, 3.1 | 35, 37, 42; 2.5, 2.7, 2.2 | |
| Cores stolen from the publisher | 0.4, 0.1, 3.6 | 0.1, 2.0, 3.3 | |
| **Cores stolen from each origin** | 0.5, 1.1, 0.3 | **2.0, 2.0, 2.3** | |
| Each origin's disk is busy; it reads, in MB/s | 87%, 87%, 76%; 1,312, 1,117, 1,135 | 70%, 65%, 56%; 806, 861, 685 | |
| The first publish; the warming | 51; 50 | 62; 64 | |
| The first boot, with no plan: median; slowest | 17.3; 35.5 | 15.7; 39.4 | |

Plain TLS streams to all hosts drew up to 558 and 614 MB/s from 0.7.0's origins, or about the 10 Gb/s that the target assumes.

- **The target of 10 s is missed, at 2.3 times.** These machines cannot show it: their slowest boot from a local disk, with no publish at all, took 18.9.
- **The ratio of the medians is 0.61, and it flatters 0.7.0 again.** 7247799c's origins were on worse machines, which lost two cores to other tenants even while they were idle. On other machines it had its guests attached after 8.4 to 11.1 s.
  Taking turns cured the drift of the last comparison, and separate origins brought in this instead. The two stores should have changed machines half way.
- The boots ran on the same machines, so their gain is real, and small: about a tenth at the median, and a quarter in flushes.
- A guest waits longer for reads than in the first table, under both builds. Its host fetches 45 to 94 MB while it boots, probably because of the small cache.
- The publisher uses about half of its cores, and 1.0 to 1.6 s pass from the end of its reading until the name is bound. Those are the next three seconds to gain.

## A twentieth of the large farm

50 hosts of 8 cores booted 812 guests, from 2 to 64 each. Half of them had 1 Gb/s. 30 were beside the origins, 15 were 10 ms away behind 10 Gb/s, and 5 were 30 ms away behind 2 Gb/s.
The store began with 4,400 releases that have the index of an 80 GB image, made of tiny pieces by [bench/year](../bench/year). The release itself had 30 GB with 12% new, which is about the new bytes of 4% of 80 GB. A real one of 80 GB fits on no machine here.

Hosts had filled themselves with the first release, and had default settings. In each run three of them restarted with an empty cache 14 s before the release, and two more, which had no guests, were killed 8 s into it.
279 jobs were running slow boots of the release before, and four jobs each committed 71 MB beside the publish.

| | 0.7.0 | A local disk, with no other jobs |
|---|---|---|
| **The whole wait** | **48.6, 41.3, 37.7** | |
| 90% of the hosts have booted | 37.6, 31.9, 36.5 | |
| Half of the hosts have attached | 22.5, 15.1, 19.7 | |
| The boot, from the attach: half of the hosts; the last | 8.3, 8.9, 9.6; 26.0, 26.1, 17.9 | The last: 21.6 |
| The worst read | 0.36, 0.37, 0.33 | 0.16 |
| Each commit, with its job | 24, 9, 18 | |
| The publisher's CPU-s; the cores that it uses | 62, 61, 44; 2.9, 4.4, 2.4 | |
| Cores stolen from the publisher; from each origin | 2.6, 2.0, 0.0; 2.4, 0.6, 2.2 | |

Plain streams drew up to 790 and 876 MB/s from the origins.

- **The target of 30 s is missed,** and a real 80 GB file would add its reading. So no larger part was run.
- The year of releases shows nowhere: the name was bound 0.8 to 1.1 s after the file had been read, as on the empty store above. The three sites ended within 2.3 s of each other in the last run.
- The last hosts are the densest, and are no slower than from a local disk by more than 4.5 s. They are not the empty or the far ones.
- The publish follows the origins' stolen time, and not the publisher's. It sent 77 to 123 MB/s, with nothing full. So the origins pace it, as [they did with no hosts](reading-beside-sending.md#the-answer-from-three-machines).
- **Hosts fetched next to nothing during the publish,** since a host whose own guests are busy takes nothing of an upload. On a busy farm that is nearly every host. Each then fetched about 260 MB while its new guests booted.
  Letting such a host take the release's likely pieces slowly is the next thing to try.

## 1,000 nodes, while a tenth of them and an origin die

Five nodes shared each of the 200 machines, with one guest each, which read 0.3 of a boot and thought for 9.9 s. Each node had started 25 s earlier with an empty cache, so it had begun to fetch its share.
Four seconds into the storm, the nodes and guests of 20 machines and one origin were killed. The origin was the first, then the second, and then the first again.

| | The 900 guests that lived |
|---|---|
| **The worst read** | **1.10, 1.04, 0.61** |
| Reads' slowest 0.1% from | 0.23, 0.19, 0.09 |
| The median boot; the slowest | 16.2, 17.1, 13.6; 27.0, 42.2, 31.2 |
| GB from the origins | 5.4, 3.5, 1.2 |

**The 2 s held in all three runs.** Killed processes close their connections, so this does not show machines that fall silent.

The large farm's part took 93 core-hours, and the other two 282.
