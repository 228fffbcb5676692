# What a host prefetches, and in which order

## The problem

A real boot thinks for about 3 s and reads 10,000 pieces. The hot set of two guests takes 3 s to cross a 1 Gb/s link, and after the
first 50 MB every boot has its own order. Fetching the hot set first in, first out therefore leaves guests waiting, while every
wasted byte delays a wanted one.

## How it was measured

`TestModel` in `internal/node/prefetch` (see the end of this page) drove the real policy. It began as a plan for one host, but the
origins' link is as narrow as a host's and serves every order at once, so it has several hosts behind one origin link. All figures
are modelled seconds for the slowest boot. They come from ten traces of rc1, of which `testdata` holds the first five, and two of
rc2-rebuilt, on generated images with the real layouts. Those images compress less than `swarmboot lab image`'s (381 MB a host
in `same`), so these figures differ from those in the docs.

| Case | Training | Guests |
|---|---|---|
| same | boots 1-3 | the other seven, 14 guests |
| same2 | boots 8-10 | the other seven, 14 guests |
| one | boot 5 | eight others |
| many | 30 boots made from 5-10, with private reads | boots 1-4 |
| next | rc1's boots 1-3 | rc2-rebuilt's two |
| private | boots 1-3, with private reads | 28 guests, each with 3% private reads |
| stale | rc2-rebuilt's offsets applied to rc1, so half are wrong | boots 1-4 |
| blind, blindprivate | none | all ten; 28 with private reads |

Every variant is in "Model a storm to compare prefetch policies" (a78991f), chosen by `SWARMBOOT_KNOB_*` variables. The chosen row
there is `FIRST=512 GAIN=1 BEHIND=0.25 NEAR=512`; each other row changes one thing.

## Steering

| Policy | same | same2 | one | many | next | private |
|---|---|---|---|---|---|---|
| **One merged order, window 32** | **5.76** | **6.43** | **7.50** | **6.07** | **5.69** | **8.24** |
| The same with no latency at all | 5.74 | 6.26 | 6.19 | 5.87 | 5.25 | 7.43 |
| No steering | 9.53 | 12.92 | 7.15 | 12.41 | 6.20 | 10.16 |
| Three recorded orders instead | 6.27 | 7.13 | 7.50 | 10.61 | 5.83 | 8.53 |
| Three recorded orders as well | 6.29 | 6.86 | 7.50 | 6.38 | 5.84 | 8.63 |
| Window 8 | 5.71 | 7.10 | 7.32 | 6.53 | 5.83 | 7.69 |
| Window 16 | 5.67 | 6.49 | 7.36 | 6.31 | 5.83 | 7.98 |
| Window 64 | 5.85 | 6.47 | 7.49 | 6.17 | 5.65 | 8.61 |
| Window 128 | 6.01 | 6.62 | 7.20 | 6.38 | 5.75 | 8.94 |
| Also the 4 pieces behind | 5.80 | 6.43 | 7.52 | 6.10 | 5.70 | 8.24 |
| Hot pieces lead to rare ones too | 5.76 | 6.45 | 7.50 | 6.22 | 5.71 | 8.49 |
| Read-ahead on planned pieces too | 6.68 | 7.45 | 7.82 | 7.18 | 6.47 | 10.36 |

Following recorded orders was the first design, since a recording holds a real future. It lost: a recording interleaves two programs
that this guest does not run together, so half of its window is not urgent, and it delays what is. The merged order separates them.

The second row matters most. With three boots or more, removing all latency gains only 0.02 to 0.44 s, private reads aside.
What is left of the stall, about 1 s, is bytes waiting for a link, so fewer bytes will help and better guessing hardly can. For the same reason the number of
waits is a poor guide: no steering has the fewest in `same` (275 against 330) and is 3.8 s slower.

With one boot, steering does not help the slowest guest: nothing separates the programs, and the time goes on steps that the one
boot did not run.

## The hot set

| Policy | same | same2 | many | next | private | MB a host, same2 |
|---|---|---|---|---|---|---|
| **Over half of the boots; by earliest place in any** | **5.76** | **6.43** | **6.07** | **5.69** | **8.24** | **363** |
| By the merged order | 6.40 | 6.48 | 6.48 | 5.56 | 8.40 | 363 |
| By mean place | 5.80 | 6.60 | 6.30 | 5.83 | 8.20 | 363 |
| Earliest place, with pieces that steering would miss moved forward | 5.83 | 6.36 | 6.01 | 5.70 | 8.27 | 363 |
| All planned pieces are hot | 6.00 | 6.36 | 6.26 | 5.82 | 8.51 | 409 |
| Over 70% of the boots | 6.16 | 6.47 | 6.08 | 5.85 | 8.66 | 365 |

Fetching the heads of runs first looked clever, and is a draw. It was dropped.

## Read-ahead

| Policy | one | private | stale | blind | blindprivate | MB a host, blind |
|---|---|---|---|---|---|---|
| None | 13.13 | 8.12 | 22.47 | 35.68 | 36.45 | 364 |
| Only after a sequential hit, twice the bytes read | 8.11 | 8.26 | 13.05 | 16.58 | 17.13 | 471 |
| **When lost: 512 KiB from the first miss, ramping, a quarter behind** | **7.50** | **8.24** | **10.23** | **11.26** | **13.06** | **535** |
| The same, lost or not | 7.08 | 9.87 | 9.54 | 11.19 | 12.96 | 535 |
| 256 KiB from the first miss | 7.62 | 8.24 | 10.66 | 12.31 | 13.46 | 503 |
| 1 MiB from the first miss | 7.29 | 8.24 | 10.21 | 10.77 | 13.31 | 573 |
| Ramping four times as fast | 7.26 | 8.24 | 10.10 | 10.87 | 13.09 | 570 |
| Up to 8 MiB | 7.33 | 8.24 | 10.03 | 11.16 | 13.06 | 579 |
| Nothing behind | 7.59 | 8.24 | 10.53 | 11.98 | 13.47 | 514 |
| As much behind as ahead | 7.34 | 8.24 | 10.10 | 10.88 | 13.17 | 583 |
| All of it Soon | 7.76 | 8.25 | 10.27 | 11.56 | 13.46 | 535 |

The first plan allowed read-ahead only after sequential hits. On real traces the first miss pays too, 11.3 s against 16.6,
because files that are read together lie together. For private reads it does not: the origins send 1,044 MB instead of 676. Hence the
two regimes, told apart by how much of a guest's recent reading the plan lacked. The bolder rows gain at most 0.5 s for 7 to 9%
more bytes, which cost CPU that the model leaves out, so they were not taken.

Two cautions. `mke2fs -d` keeps a folder's files side by side, so an image made by an installer may gain less. And the generated
private files are at most 512 KiB, which flatters the 256 KiB allowance; with none, `private` takes 8.52 s.

## Background fill

The first version fetched with `Get` at Idle urgency, which tells when a batch has arrived. But `Get` starts at once, past the wait
for an idle link and the rate cap. Fill now uses the prefetch queue and polls the cache.

## The window is now 96

The model has no processor costs. On real processes, 96 pieces in batches of 48 beat 32 by a second, because requests travel in fewer
messages ([cpu.md](cpu.md)). In the model the wider window is within 5% in every case but `private`, which went from 6.87 to 7.52 s.

## The model, and why it went

`TestModel` replays real traces through the real policy in a deterministic model of a storm. Hosts have two guests each. The
origins share one link of 115 MB/s, which each piece crosses once, and each host has another. A fetch takes 3 to 10 ms more, and a
request costs its guest 120 µs. The model has no CPU, uplinks or learning from neighbours: it ranks policies and does not predict
boot times.

    for name in rc1 rc2-rebuilt; do
        swarmboot lab image layout:testdata/boots/layouts/$name.csv.gz --out $name.raw
        swarmboot publish $name.raw --name $name --store store
    done
    go test ./internal/node/prefetch -run Model -v -store "$PWD/store"

`-traces DIR`, `-old NAME` and `-new NAME` choose other traces and images; `-min-latency` and `-max-latency` set the latency.

| Case | What is known | Slowest boot, s | Mean stall, s | MB a host |
|---|---|---|---|---|
| same | Three boots; the other two run | 4.82 | 0.30 | 316 |
| same2 | The last three boots; the first two run | 6.48 | 0.85 | 361 |
| one | One boot | 6.41 | 1.42 | 362 |
| many | 30 boots, made from one with different private reads | 6.54 | 1.50 | 375 |
| next | Three boots of the last release | 5.38 | 0.77 | 338 |
| next2 | Two other boots of the last release | 5.67 | 0.77 | 343 |
| private | Three boots; 28 guests with 3% private reads | 7.52 | 2.65 | 348 |
| stale | Another image's offsets, half of them wrong | 10.23 | 5.06 | 583 |
| blind | Nothing | 11.83 | 5.74 | 463 |
| blindprivate | Nothing; 28 guests with private reads | 12.06 | 6.71 | 533 |

The model was a second simulator, and it ranked policies wrongly once processor time mattered: it chose 32 pieces of steering where
real processes chose 96. `lab simulate` runs the same policy on the real scheduler, so the model was deleted. Commit 3398d05 has it.

## Remote streams

With placement out of the storm, 400 simulated hosts still took 1.11 times the distinct pieces from the origins. A guest in a test suite that the plan
lacks is lost, and so it read ahead of its private reads too. Files that are read together lie together, so a stream that begins far from all of a guest's others is now
taken for a stray.

| Policy | 100 hosts, cold: unread MB of 2,808; slowest boot, s | Another job, 20 hosts: slowest boot | Recorded boots, no plan: reads that miss |
|---|---|---|---|
| Before | 449; 11.47 | 7.76 | 1,460 |
| No read-ahead | 27; 10.53 | 8.51 | |
| Never lost | 142; 10.56 | 7.96 | |
| Remote beyond 4 MiB | 148; 10.56 | 7.73 | 1,963 |
| **Remote beyond 32 MiB** | **171; 10.61** | **7.84** | **1,584** |
| Remote beyond 128 MiB | | | 1,507 |

The first two columns are `lab simulate --image gen:30GB --origin-mbit 1250`. The last replays rc1's ten traces through the policy alone, in pieces of 64 KiB. It shows that
real boots lose a little, so the rule applies only to a guest that has used its plan. Remembering 128 pieces in place of 32 changed nothing.

At 400 simulated hosts the origins sent 7.41 GB in place of 7.93, which is 1.04 times the distinct pieces. The median boot went from 7.78 to 7.62 s, and the slowest from 9.08 to 9.22.
