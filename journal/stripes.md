# Stripes, and cheaper links

The aims were 0.7 of 7247799c's processor time in the judge's `private` and `blind`, 0.8 of their slowest boots, and a lead over dnbd3.
**The first two are missed, and the third was not measured at 40 hosts.** "32 cores" is 40 hosts on a VM that ran nothing else.

## The problem

These are CPU-s a host in `private` on 32 cores, from `perf`, one run each, on memory that the VM had touched before.

| Part | Before | With this entry's first three changes |
|---|---|---|
| zstd | 1.59 | 1.49 |
| SHA-256 | 0.31 | 0.29 |
| AES-GCM | 0.36 | 0.35 |
| The links' system calls, with TCP and the shapers | 0.68 | 0.48 |
| The rest of the links' goroutines, with the scheduler of fetches | 0.75 | 0.42 |
| Go's scheduler | 0.36 | 0.35 |
| The workers that serve guests | 1.48 | 1.40 |
| First touch of memory | 0.18 | 0.16 |
| All | 6.30 | 5.44 |

The first storm on a new VM pays 6 to 8 CPU-s a host more, nearly all for first touches, and so does every storm on a VM that hands
free pages back. Nothing here changes that. A host touches 0.4 GB of stored pieces and 0.7 of decoded ones, as
[probation](probation.md) explains.

Counters in a smaller storm showed why the links cost so much. It had 24 hosts on 4 cores, and the first quarter of each boot. Four
fifths of the pieces travelled as steering's requests and not as bulk, and a write carried one and a half. Names scatter a batch
of 48 neighbouring pieces over every delegate, and each of those gets its pieces from several roots.

| For one host, which received about 9,000 pieces | Writes | Readers woken | Writers woken |
|---|---|---|---|
| Before | 14,500 | 14,500 | 9,100 |
| Stripes of 16 planned pieces (368e02df) | 8,100 | 7,400 | 6,100 |
| And a reader writes for all links (de8bf055) | 7,400 | 7,100 | 2,700 |

## The design

**Stripes.** A request may carry a number that picks its route in place of the piece's name. For a planned piece that is its place in
the plan's order, in runs of 32, so the hot set moves in boot order and nearly a megabyte at a time. For any other piece it is its
512 KiB of the image. A read asks for all its pieces at once, so it is one exchange at each hop unless it crosses a stripe's end.
Digests, indexes and plans are unchanged, and 0.6.0 ignores the number.

Placement must go by names, since a rebuild moves files and a plan changes daily. So stripes count only while over three quarters of
a site's hosts are empty, and until the host has placed a quarter of a share or heard of an upload. **A warm farm gains nothing from them.**
A key that is cut by content could serve both. It was not built: each changed anchor would move old pieces to a new delegate,
and so add bytes to every next release.

**Rounds.** A link's reader handles all that has arrived, and then writes to every link that this gave work to.

**Records (d91b8d51).** After the greeting, a piece is one AES-GCM record under a key from the TLS exporter. It is sealed from where it lies and
opened into its buffer. Keys belong to one session and one direction, and a revocation closes the same socket as before.
A link whose TLS has chosen ChaCha20 keeps that (N3302). [testing/links](testing/links.md) times the records alone.

## Each change by itself

One sitting on 32 cores, one run each, in one build with switches. Cells are the daemons' CPU-s and the slowest boot. The origins sent 933
to 936 MB in `private`, and 516 to 520 in `blind`. Two runs of one build have differed by 5%, so only the sum is beyond the noise.

| Build | `private` | `blind` |
|---|---|---|
| None of them | 274.7; 12.43 | 319.3; 14.34 |
| Stripes, of 16 planned pieces | 263.1; 12.52 | |
| And rounds and records | 245.7; 11.95, under `perf` | 293.7; 14.04 |
| The same, with stripes of 48 planned pieces | 235.8; 11.87 | |
| The same, with stripes of 2 MiB | | 293.6; 15.14 |
| The same, sealed once | 259.1; 12.38 | |

Rounds and records were not timed apart. Stripes of 32 lie between the two sizes that were tried, and took 245.2; 12.28 in the next sitting.

## What lost

**Stripes for pieces that no plan lists** (512 KiB of the image each; 368e02df, taken out by c9fd5919). A tester saw X28's script, in which the origins' links are full, come close to its 2 s and once fail.
Builds of single commits, and then switches in one build, ran side by side on four cores each. These are each run's worst read, in seconds:

| Build | Worst read |
|---|---|
| Before this work (79c65212) | 1.60, 1.69, 1.78 |
| With all of it | 1.88, 1.88, 1.86 |
| Without the relays' reports | 1.73, 1.75, 1.83, 1.72 |
| With the origin chosen by name | 1.81, 1.84, 1.63, 1.66 |
| Without asking for a read's pieces at once | 1.92, 2.07, 1.82, 1.75 |
| Without stripes | 1.72, 1.64, 1.55, 1.59 |
| Without unplanned stripes, as kept | 1.56 to 1.75 in 16 runs |

A stripe probably loads the relays and origins less evenly, and on a full link the unlucky one's reads wait longer. The deadline counts for more than the processor time that these stripes saved in `blind`,
which was not measured again. So an unplanned read again takes one exchange for each route that its pieces have.

**Records** were taken out again after [their second reading](testing/links.md). Alone they saved about 0.13 CPU-s a GB, or 1% of a host's time in `private`, and they had
already needed one fix. That does not pay for framing a cipher by hand. The figures below and above still include them.

**Sealing once** (3aaa6952, taken out by 344320fa) used a key made from the piece's name. It can save only the sealing, which is 0.17 CPU-s,
since every host must open a piece to check and decode it. Keeping and copying the sealed form cost more than that. It was also
less private. Equal pieces looked equal on every link, and a revoked host knows the names, so it could have read them from the wire.
A key for the whole farm would have had to change at every revocation.

These had one run each in a second sitting, beside 245.2; 12.28 in `private` and 289.6; 14.33 in `blind`. None was committed. The guests' own
time rose by 8% in the slower runs, so part of each loss is the machine's.

| Trial | Result |
|---|---|
| Decode the hot set as it arrives, while processors are free | `private` 263.5; 14.33 |
| Batches of 384 KiB, and one goroutine for a read's pieces on a contended host | `private` 244.0; 12.27, and `blind` 315.3; 15.84 |
| That one goroutine, and every piece of the live profile is hot | `blind` 315.9; 15.93 |
| Two threads | `private` 250.2; 24.26 |
| libzstd's decoder, alone | 716 to 779 MB/s against 863 to 916, and 833 to 969 against 757 to 866 on a real program |

## Real guests

Six hosts on loopback each booted Debian's kernel from a real ext4 disk under QEMU's emulation, and summed about 200 MB of files in three different
suites. All sums agreed. The 4 cores were shared with much other work, whose load fell during the last pair, so **no gain in time is shown.**

| The cap on placement, which stands for a large image | Boot; daemons' CPU-s; packets | 7247799c |
|---|---|---|
| 1 MB/s, so that a quarter of a share is soon placed | 61.8; 21.1; 63,800 | 65.1; 22.0; 60,200 |
| 50 kB/s, so that stripes stay in use | 30.3; 12.0; 47,500 | 40.3; 17.3; 51,100 |

**The wrong guess was that a guest reads as soon as it is attached.** A real one spends seconds in its firmware, and placement begins meanwhile.
At first, one placed piece ended the use of stripes, so only replayed traces ever used them (mended in a508f857).

## The result, and the floor

3c58f782 has all the other changes of 0.7.0 too, among them that every flush is synced. One pair each on 32 cores, after one untimed storm:

| Storm | 3c58f782: CPU-s; slowest boot; origins' MB | 7247799c |
|---|---|---|
| `private` | 253.5; 12.81; 933 | 254.6; 11.75; 934 |
| `blind` | 314.4; 15.26; 519 | 324.1; 14.69; 519 |

**So beside the last release, processor time is level, and the slowest boots were 9% and 4% longer.** The guests' own time was 13% and 5% higher in those runs.
A later sitting of three pairs did not repeat the 9%. `blind` was not run again.

| `private`, by turns | Slowest boot, s | Daemons' CPU-s | Origins' MB |
|---|---|---|---|
| 7247799c | 13.01, 11.92, 12.11 | 291, 260, 267 | 934 to 935 |
| 386c87fa | 12.50, 12.35, 12.24 | 255, 257, 256 | 933 |

The medians differ by 2%, which is within 7247799c's own range, so a loss of a few percent is neither shown nor ruled out.
With 5 hosts on 4 busy cores, nine runs each gave medians of 10.36 s for the same change and 10.10 for 79c65212, in ranges of 8.8 to 11.6 and 8.6 to 13.3. The first two rounds of those looked like a loss of 9% or more, and the third reversed it.

**dnbd3 is still ahead** with 6 hosts on those 4 cores, where new memory is dear. In one pair each, `private` took 14.7 s and 42 CPU-s against its 13.7 and 32,
and `blind` 18.6 and 48 against 15.2 and 35.

Decoding, hashing, the cipher, TCP and first touches come to 2.8 CPU-s a host with today's pieces and libraries. The guests take 1.65, and serving them took 1.4.
That is 234 CPU-s, or 7.3 s of 32 cores, and the origins' link needs 7.8 s for `private`'s 934 MB. The two do not overlap fully: processors were 61 to 79%
busy in the first three seconds, while the hot set crossed that link. The aim of 0.7 is about 4.4 CPU-s a host. It leaves 0.2 for the links' goroutines,
both schedulers, prefetch and the cache, which take 1.2, unless serving gets far cheaper.
