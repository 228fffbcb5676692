# How a file ends, and what its write-back may carry

Two wrong answers of a `--file` had stayed open ([ends](testing/ends.md), [pages](testing/pages.md)), and a test of files then failed once in CI.
All three come from asking a question later than the moment that it is about.

## N3200: the failure in CI was a bug

`TestARandomMixOfChangesLeavesTheRightBytes` kills the file's server while four threads write. Once, `commit` then refused the disk, since
"the disk is mounted as the file". The node asked at a connection's first write whether the sender was one of the file's servers, by `getsid`.
The holder had already reaped the killed server, so its last write counted as a stranger's, and as trouble.

The window is short, and the test had passed in every run before. With the node paused while the server dies, it shows 3 times in 3
(`TestCommitTakesADiskWhoseKilledServerLeftAWriteBehind`). The node now notes a peer's session when it connects. A client writes only after the
handshake's reply, so it was alive then.

That test then failed once under Linux 6.12, with another message, and so found N3201. The node began to watch for a connection's end only after its side of the handshake. Paused just
before that, it did not see that the killed server had gone, and let the successor in ahead of the last write, which it then refused. With a delay of 150 ms planted at that place, the test
failed 6 times in 6. The node now watches from the moment that it admits a connection, and the test passed 6 times in 6 with the same delay.

## N2927: a forced unmount looked like a close

The kernel tells a server of a file's last close only after `close` has returned, and an unmount discards that news if it comes first. So a
connection that ended with a handle open could mean either "closed and unmounted" or "forced from its guest". The server guessed from the table of mounts and `/sys`.

| Option | Verdict |
|---|---|
| Take `FLUSH`, which `close` waits for, as the last word | Not built. A shell's `>&7` flushes too, and a loop device never does |
| Watch the file with inotify | Not built. Its queue orders closes and the unmount, but has no event for the abort |
| `FUSE_ABORT_ERROR` | Not built. From reading the kernel, it marks only an abort through `/sys` |
| Always refuse | Sound disks would be refused whenever the server is slower than `umount` |
| Hold the file system for the file's whole life | Not built. The server would have to watch the mounts of every namespace |
| **Hold it only while the file is open** | Chosen |

The server takes a reference with `open_tree` at the first open, and drops it at the last release. No unmount can then overtake the release, and the rule is
one line: a file that ends with a guest's handle open was forced. Both guesses from `/sys` are deleted. If the reference cannot be had, the rule errs towards a refusal.

Root holds a private copy of the mount, so `umount` behaves as before. Anyone else can hold only the mount itself, so `fusermount3 -u` can find it busy between a `close` and the server's next turn.
I preferred that clear error, which a repeat cures, to a disk that is marked as incomplete for good.

With that settled, N2961 could be fixed as its finder had proposed: the server of an unmounted file stays until it has signed off with a restarted node. One whose file was forced
does not, so a node that has missed its report still finds that it never came back.

## N2941: a mapping's write-back undid a direct write

The kernel can read a page while a direct write to it is under way. If a mapping then stores to another byte of that page, the write-back has the old sector.

| Design | Linux 7.3 | 6.1 | 6.12 |
|---|---|---|---|
| As it was | 97 and 1,157 of 1,500 undone | Not run | Not run |
| Patch each write-back with the direct writes whose pages have yet to be dropped (966a44ae) | 0 of 19,000 | 339 and 183 of 2,000 | 323 and 248 of 2,000 |
| **Leave out the sectors that were written directly since the page was last filled** | 0 of 2,000 | 0 of 2,000 | 0 of 2,000 |

The pairs are for small and large writes. The older kernels ran on three emulated processors, with `sync_file_range` starting the write-backs. I had expected the first design to
leave only a tiny window there. It left a sixth of the writes: those kernels write back from a copy of the page, so the write-back outlasts the drop. The first version of the test used `msync`, which waits for the
direct write's lock and would have hidden that.

The second design needs no clock and keeps no data. No kernel fills a page while it is being written back, so a fill is the event after which every write-back of that page is fresh.
A direct write also waits for the write-backs that began before it. A guest that uses only `O_DIRECT` pays for one entry in a map for each write.
The sectors are known only to one server, so a write-back that spans a kill of the server can still undo a write that raced with it, as on ext4. That was not seen.
[A later test](testing/flushes.md) extended the rule to zeroing, and found that a buffered write must not count as a fill of its whole page.

## N3262: a buffered write lost its page

The kernel copies a buffered write into its cached page, unlocks the page, and only then sends the write. An asynchronous direct write ends outside the file's lock, and its drop can come in between.
A reader then fills a new page from a node that lacks the write. The server cannot see this order, since the read and its answer may both come before the write's request exists.

| Option | Verdict |
|---|---|
| No asynchronous direct I/O | It removes the cause, but [queued AIO takes two to three times as long](one-writer-for-a-file.md) |
| Hold back a read until no buffered write is on its way | Not built. Only the file's lock can say so, and the writer that has it may be waiting for that read |
| Compare the page with the write, by `FUSE_NOTIFY_RETRIEVE` | Not built. A page that a reader is about to finish may look absent |
| Drop the pages of every buffered write to a page that has had a direct one | Not built. Each write to part of an uncached page would wait for its own drop |
| **Drop them only if they were read since the last write** | Chosen |

Such a write is treated as a direct one: write-backs leave its bytes out, and its answer waits for the drop. If the page that was read has gone again, the writer holds a new one locked until its answer,
and the drop waits for the writer. So the answer also goes out once the dropper has slept for 200 ms with no read of those pages unfinished. That case has missed nothing.
The pages meant are those that the dropper is at, which [may be an earlier drop's](testing/teams.md#a-second-reading-of-bb8ca5dd).

The script failed in 5 runs of 5 before, after 9 to 39 s, or about once in 60,000 steps. Afterwards it made 1.4 million steps without a failure, which also confirms the guessed cause.
It makes 390 steps a second in each process, where it made 850, mostly through those waits. The random mix of `test/files` took 10.0 s against 9.5.
A program that uses only one kind of write is not affected.

## N3720 and N3721: a store during a buffered write

Once the server has read a buffered write from the kernel, a mapping can store to the same bytes. The cache then has the store, and its write-back makes the page clean. Either change may win, but the disk
kept the write while the cache kept the store. `TestTheCacheAndTheDiskAgreeOnAStoreDuringAWrite` pauses the node to keep the write under way. It showed two causes, in three runs of 20 writes each:

| The page | Cause | Before | After |
|---|---|---|---|
| Has had a direct write (N3720) | The write-back left out the bytes of the write, by the rule for N3262 | 57 of 60 | 0 |
| Has had none (N3721) | The write-back overtook the write on its way to the node | 2 of 120 | 0 |

The first idea was to count such a write as missed, and drop its pages. That was not built, since it does nothing for the second cause, which nobody had suspected.
Instead a write-back waits until the node has answered the buffered writes that arrived before it for its bytes. It then writes the store, unless the write was missed, in which case the page goes anyway.
A write that arrives later needs no wait, since the kernel takes its bytes from the live page. The wait cannot deadlock: it holds no lock, and the write needs only the node and the write-backs that have passed this point.
