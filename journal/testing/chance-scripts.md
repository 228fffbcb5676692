# The lane `system`, held up on purpose

A model read the scripts that are not timed, apart from `libvirt` and most of `sources`, and ran the lane on six cores for 90 minutes. Planted delays
found most of the faults below. None was the product's.

## Runs

A round is all 445 or so scripts that do not run alone, with 12 to 64 at once. Two rounds usually shared the six cores.

| What was varied | Rounds | Scripts that failed |
|---|---|---|
| Nothing | 4. Two had those that run alone too, and one of these began with an empty build cache | None |
| Single processes stopped for up to 0.5 or 1.5 s, 20 to 30 times a second | 2, and one of ten subjects | 3 |
| A whole sandbox stopped for up to 2 or 3 s | 2 | 4 |
| A build whose locks, renames, syncs and writes sleep for up to 0.3 s | 1, and 2 of those above | 1 |
| The shell sleeps for up to 0.9 or 1.9 s before one command in four to seven | 3 | 1 |
| Every daemon starts 2.5 s late | 1 | 1 |
| One command in four starts up to 2.5 s late | 1 | 2 |
| The second origin and the files' servers run a seventh of the time | 1 | None |
| Every node runs a tenth of the time | 1 | 7 |
| The witness runs a twelfth of the time | The 52 scripts that have one, twice | 2 |

## Fixed

| Script | Cause | Proof |
|---|---|---|
| `files/reader-can-be-killed`, `files/detach-after-reboot-removes-file` | [Two races in the preamble's `kill`](../bugs/N3810-a-scripts-kill-races.md) | See there |
| `files/late-answer-gives-no-older-folder` | It moved the control socket away, and the node makes that again each second. A plain file now takes its place | With a pause of 1.5 s it failed 2 of 2, and now passes. Without half of N2580's fix it fails 4 of 4 |
| `monitoring/tells-that-tags-work` | A witness that had no change in its log yet gave way to the stranger's. The script now waits until it has one | With a lagging witness, 14 of 24 runs failed before, and none after |
| `commit/job-without-verdict-is-not-published` | `run` deletes the disk only if the node is back within a second. The retry now has `--fresh`, so the script no longer sees which it was | With the node 3 s late it failed, and now passes |
| `gc/forget-with-one-origin-frees-nothing` | Two cuts must fall within the 5 s after which a member loses its vote, and a sleep took two of them. It now waits for the image's record | It failed from a gap of 5.5 s on. The gap was 3.1 s |
| `restores/other-origins-backup-spares-image` | `cp` of a running origin's store fails if a file is renamed under it. The origin is now paused meanwhile | Found by reading. One copy in 600 failed, and a copy that is not finished breaks the script |
| `files/buffered-write-stays-beside-an-asynchronous-one` | A pause of the writer interrupts its wait for a write. Only the planted stops cause that | It failed in both rounds with such stops, and in none after |
| `jobs/example-job-ends-after-commit` | An emulated boot takes over 30 s of a core, and has 90 s. With a cold cache, the lane builds five releases beside it. It now runs alone, with the same limit | It failed once with 36 scripts on six cores |
| Ten scripts that unmount | Any process that looks at a path can make one `umount` fail. They now wait for it | Seen once in another subject, and not reproduced |

## Left as they are

| Script | Margin |
|---|---|
| `jobs/cancel-reaches-qemu-and-waiting-script` | A stall of over a second, just as `run` passes a signal on, gives the command a second copy, as designed. It failed once, under stalls of up to 3 s |
| `jobs/under-nohup-gets-its-terminal` | Its shell takes a planted stop for job control. It passed once processes with a terminal were spared |
| `memory/crowded-host-stays-in-limit` | The node took 103 to 118 MiB of 128, in over 80 runs. Of those, 60 had `GOMAXPROCS=8` |
| `network/ipv4-hosts-reach-dual-stack-hosts` | The origin sent 100 to 102% of the image in 23 runs, and may send 109% |
| `commit/killed-commit-shares-nothing` | Its commit had ended once, after a planted pause. Only three such runs in a row fail the lane |
| `files/fails-readers-once-both-processes-die` | In one round, with no planted delay, no `drop-pages` started. The writer was probably killed before the server had its request. `stat --file-system` in place of `stat` made that worse. Here too it takes three such runs in a row |
| Three scripts of `warming`, three of `network`, `log/distant-member-regains-vote` and `export/silent-origin-delays-no-reader` | They failed only while a node or the witness was stopped for nine tenths of the time. That this starvation is the whole cause is inferred |
