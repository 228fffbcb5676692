# Wake-ups cost more than requests

**Overturned in part:** the limit is now dropped only on a starved node, and its cost has been isolated. See [warm-storm.md](warm-storm.md).

A node keeps idle processors out of deep sleep while its guests are busy, and asks the kernel for short turns. It does not poll its sockets.

## The problem

On 400 machines a warm boot took 7.0 s by the median, of which 3.3 were thinking. A boot makes about 13,000 requests, one at a time.

| One read of 64 KiB | µs |
|---|---|
| The copy | 6 |
| `pread` of a cached file, the floor of any disk | 9 |
| A round trip of wake-ups on one core | 5.4 |
| The same across two idle cores | 62 to 80 |
| NBD, guest and server on one core | 60 |
| NBD as it was | 117 |

So the roofline of a boot is 3.3 s and 13,000 times 9 µs, or 3.4 s, plus what 600 flushes cost the device. A socket adds a second copy and two system
calls on each side, and its floor is the one-core row: 4.4 s. Everything above that was sleep. The sign was that busy loops on the same machines halved the
median read and made the slowest boot faster.

## Idle processors

Four 4-core VMs, each running nothing else. Each had one warm node and two generated boots with no private reads, and played every design twice in a row, in
this order. Cells are the range of all eight runs. The node had efbb8a3's data path, whose processor time falls over its first runs as its memory is touched.

| Design | Boot, s | Median read, µs | Reads over 1 ms | Node CPU-s |
|---|---|---|---|---|
| As it was, first | 5.4 to 7.9 | 110 to 211 | 41 to 350 | 3.9 to 7.8 |
| **The kernel's latency limit at 0** (`/dev/cpu_dma_latency`) | **4.2 to 4.9** | **46 to 81** | **1 to 6** | **1.3 to 2.0** |
| A busy loop of the idle class on each core | 5.0 to 6.0 | 89 to 143 | 41 to 99 | 1.9 to 3.3, and the loops |
| The server polls its socket for 200 µs | 4.8 to 6.1 | 65 to 131 | 7 to 91 | 3.3 to 6.6 |
| For 2 ms, yielding between tries | 4.5 to 5.6 | 53 to 120 | 5 to 75 | 7.4 to 9.8 |
| 200 µs, and the limit | 4.6 to 5.2 | 55 to 92 | 3 to 66 | 3.3 to 5.8 |
| 2 ms, from a thread of the idle class | 4.9 to 5.9 | 81 to 131 | 43 to 178 | 6.4 to 7.6 |
| As it was, last | 5.4 to 7.2 | 105 to 170 | 9 to 441 | 1.9 to 4.5 |

- **Polling saves one wake-up of two.** The guest's core still halts while it waits, and so does the one that takes the disk's interrupt. The limit covers all of them,
  and waking a core that polls in the idle loop needs no interrupt between processors. Polling on top of it gained nothing.
- **The idle class was meant to put guest and server on one core,** since the kernel counts such a thread's core as free. It did not beat plain polling, and a starved
  thread that holds a lock would stall the node. Pinning the server to the guest's core was not built: a Unix socket does not say where its peer ran.
- Earlier trials agree. Polling a ring for 50 µs gained nothing, for 200 µs it gained 0.5 s, and with ten hosts on 8 cores it lost (5.82 s against 5.06).

The polling designs are in e8a0ccb.

## What the limit costs

It is not free, and **the node's CPU time does not show it.** While it is held, every idle core of a VM runs the kernel's idle loop, so the hypervisor sees a busy
machine. That cost grows with the machine and not with the load: one guest at a time on a 32-core VM kept about 20 cores busy for the hypervisor, against about one before. On real processors the node asks for 2 µs and not 0, which allows the lightest sleep state. That case has not been measured, because all the machines were VMs.
The limit helps every program on the machine, so a local disk behind NBD would gain as much if it asked for it. A VM whose kernel has no idle driver gains nothing.

**A wrong guess:** that holding it throughout would help a cold storm too, since the network's wake-ups are the same. With 200 nodes on 40 machines and the limit held
everywhere, stolen time rose from 0.25 to 0.6 of a core, and the median boot from 21 to over 25 s (one run each). The likely cause is that a VM's idle loops compete with the threads that carry
its own network. An origin gained nothing either. So the limit is held only while there are 500 requests a second, which guests that wait for the network do not reach, and only while
[no thread of the node waits for a processor](overload.md).

**It barely shows in the judge.** With 8 hosts on one 32-core VM, e0538c7 took 5.6 s in `warm` against efbb8a3's 5.7, and 6.6 in `next` against 7.0, while the hypervisor counted 540 and 487 CPU-s against 271 and 184.
The limit was not switched off in those runs, so its share of either is not known, nor whether it was held throughout. A machine with that many idle cores may be better off without it. The gain on
[4-core hosts](a-machine-each.md) is why it is on.

## Busy processors

Beside two busy loops a core, nothing sleeps, and the median read is quick. But about 500 reads a boot then take 4 ms, which is the rest of a loop's turn. Since Linux 6.12 a
thread may ask for shorter turns, with no privilege. It gets the same share, but an earlier deadline. One 4-core VM, alternating, two boots in each run:

| Node | Boot, s | Reads over 1 ms | Their time, s |
|---|---|---|---|
| As it was | 7.6, 8.2 | 384, 486 | 1.4, 1.8 |
| **Turns of 100 µs** | **6.6, 6.3** | **295, 265** | **0.9, 0.8** |
| Turns of 100 µs, and nice -10 | 6.7, 6.3 | 307, 259 | 1.0, 0.9 |

On a [starved farm](starvation.md) short turns cost a third more time, so a starved node gives them up.
A higher priority added nothing, and needs a privilege. What is left is the guest's own wait for a processor, which the node cannot change.
