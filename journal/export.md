# Exporting an image

## The problem

The only way to read an image was to run a node and copy from its NBD socket. That needs a host's key, puts a laptop into the grid,
where others wait for it, and holds back `gc`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A node in the command's process, kept out of the roster | Brings a cache, a scheduler and a check-in, each with a switch to turn it off. |
| The control API's batch of pieces, which origins copy with | It bypasses the send queue, so it would take a TCP flow's share of the link in a storm. |
| A link to each origin, asking at the idle urgency | The origin's queue already sends that last, and paces it. |

The reader gives no address, so an origin never refers a host to it. An origin remembers only the last caller that it sent a piece to,
so a reader would have made it forget the host that holds one. It now notes only callers with an address.

A link has no pings here. One that owes pieces and brings none for 10 s is dialled anew, and its requests go to the other origins. That
one rule covers a dead origin, a hung disk and a cut cable. A storm that starves the reader costs a handshake every 10 s.

qcow2 is written directly, since `qemu-img convert` would need a second copy and a program that a laptop may lack. The index is in the
disk's order, so clusters are given out as it is walked, and the tables go at the end. A piece is then one write in both formats.

## Figures

One origin and the command shared three cores of a busy 32-core machine, over a veth pair with `tbf`. The files went to ext4, and the
times include the final sync. Each export ran three times: raw, qcow2, raw. The floor is one plain TCP stream of the same stored bytes.

| Image | Link | Export | Floor |
|---|---|---|---|
| 32 MiB, 14 MB stored | 1 Gb/s | 0.150 to 0.159 s | 0.116 s |
| 2 GiB, 888 MB stored | 1 Gb/s | 7.65 to 7.68 s | 7.51 s |
| 2 GiB | 1 Gb/s, and a relay that adds 30 ms | 9.1 s, once | 7.5 s |
| 2 GiB | Not shaped | 2.8 to 3.0 s | 0.96 and 2.5 s for `cp` and `sync` of the file |

The command's peak memory was 56 MB. On the same link at 1 Gb/s, a cold host read the whole image:

| | Alone | Beside an export |
|---|---|---|
| `nbdcopy`, twice | 7.69, 7.56 s | 7.61, 7.52 s; the export got 1 to 2% of the bytes |
| One random 4 KiB read at a time: median, p99 | 0.8, 6.0 ms | 2.8, 9.1 ms |

So it yields the link, but a lone guest that leaves the link idle waits behind the 2 ms that an origin lets any prefetch queue.
