# One harness for the scripts

## The problem

The 450 scripts were named by bug, and lay in three folders by state. Nobody could list what is tested about `gc`. Nine general preambles and 66 private
ones each made namespaces, a work folder, a clean-up and daemons, with four meanings of `await`. That had cost real failures:

- One preamble went on inside the checkout when `mktemp` failed, and five of its files were committed.
- Loop devices belong to the whole machine, and `publish` looks at every one of them. It blamed a device that another test was detaching (N2500).
- An open bug that passed three times failed CI. X33 once did so by chance.
- A shell's own error, such as an unset variable, exits with 1, which counted as the bug showing.

## The design

A script is `test/system/SUBJECT/NAME.sh`, and its name says what holds. Its bug's ID is in its first comment, so `git grep -l ID test/system` finds it,
also where older entries of this journal name `test/known`. Its state is a line in that comment. [test/README.md](../test/README.md) has the rules.

The runner alone makes the sandbox, and one preamble has the verdicts and daemons. Scripts that go on in Python start from the same preamble. Their library
still has its own three verdicts and its own way to start a daemon.

| Question | Choice | Why |
|---|---|---|
| How to end a script's processes | The test's program runs again as a subreaper, and kills its descendants | A PID namespace is simpler, but a node behaves differently in a container, and several scripts test just that. A process group misses `setsid` and the file's servers. A cgroup would meet those of `run` |
| Who cleans up | That keeper, which also thaws, unmounts and detaches | A trap does not run after KILL, and each script had to know its own order |
| How to protect the checkout | It is mounted read-only, and `.ci/run` compares it before and after | A check in the preamble protects only those who use it |
| How to keep loop devices apart | `/sys/block` starts empty, and shows only the devices that the test links there and holds to its end | See below |
| What counts as a verdict | Exit 1 with `WRONG: ` in the output | Any other exit is a failed set-up, which fails CI for an open bug too |
| Earlier releases | The runner builds each once, before the script's time begins | About twenty scripts each built their own |

A private `/dev` with a range of loop devices for each test was considered, and not built. The kernel gives any free device to whoever asks, so another test
could still take one from the range. Hiding is enough: attaching is atomic, and a device that stays attached keeps its number. A plain `mount -o loop` stays
hidden, so the scripts about sources use `loop_device`. Each of CI's lanes hides the machine's devices in the same way, and Go tests call `sandbox.LoopDevice`.

The scripts and their shell libraries went from 10,634 lines and 736 kB to 8,652 lines and 570 kB, before 14 open bugs' scripts were added. One script that ran
another twice became two. All pass ShellCheck's warnings, where only its errors were checked.

## What differs for a script

Waits for a daemon's start and for a first publish went from 10 to 25 s up to 30 or 60 s. They are set-ups, and no verdict depends on them. One limit became
stricter by unification: a comparison of disks has 30 s where some had 40. Nodes have one scheme of addresses, and most now keep processors awake, as by default.
The two scripts that hold a read to 2 s beside other scripts now run alone. X71's limit of 5 s was already back, since 1962ccf5.

## Sleeps

Of 260 sleeps between 0.3 and 99 s, 215 are left. Most of these are the length of a fault, a timer of the program's, or a time in which something must not happen.
Some are still pauses for a farm to settle, for which no command shows an event. Two replacements were wrong, and both are worth knowing.

**N1440 lost its teeth.** It slept for a second after starting a slow write. The first event that I chose, the write's arrival in the control group's counters,
came too early: the publisher then stayed ahead of the write and saw one version. The script passed on the build with the bug, and only the sample below showed it.
It now waits until the write's first bytes are on the device.

**N1546 showed a window.** With its first sleep gone, it failed three times of three on 0.6.0. An origin that has just started names a new image to hosts before it gives
receipts. The script stopped the origin as soon as the host knew the name, so the host had no receipt, and nothing noticed the restore. The sleep had only moved the script
out of that window. It now waits for the receipt. The window itself remains in 0.6.0: about a second after an origin's start, and only if the origin is lost within it.

## Do the scripts still fail without their fixes?

Twenty of the 392 fixed cases were drawn at random. Each ran against the parent of the commit that added it, or against the release before if that commit changed no code.

| Case | Build | Verdict |
|---|---|---|
| N2464 `files/new-server-keeps-guest-from-older-folder` | 9dc6ad25 | Wrong |
| N1540 `upgrades/from-0.5.0-keeps-log-and-guests` | 79c7d787 | Right, and so is its old script. It guards an upgrade, and never failed |
| N1620 `jobs/wait-lasts-its-time` | a3ba84aa | Wrong |
| X70 `sources/refuses-second-part-of-split-gzip` | e2c7ad9d | Wrong |
| N1847 `files/sendfile-sees-write-through-socket` | ffa6305a | Wrong |
| X172 `files/mapping-sees-write-through-socket` | ffa6305a | Wrong |
| N1440 `sources/refuses-loop-device-with-write-under-way` | b7283189 | Right at first, where its old script said wrong. Wrong after the repair above |
| X129 `keys/revocation-outlasts-one-member` | e730f079 | Wrong |
| X181 `jobs/survives-time-namespace` | 6ce2ccae | Wrong |
| X185 `reads/finds-holder-beside-hung-origin` | 88dce62a | Wrong |
| N1788 `restores/backup-spares-new-hosts-image` | c4e3b586 | Wrong |
| N1785 `export/silent-origin-delays-no-reader` | 4e342736 | Wrong |
| X10 `names/silent-origin-gives-no-old-tag` | bd3661c | Wrong |
| N1571 `sources/artifact-gives-disk-and-not-seed` | 6f6cca25 | Wrong |
| X146 `export/standalone-read-passes-over-hung-origin` | 2dec080c | Wrong |
| N1610 `reads/on-time-beside-early-publish` | 3264b699 | Wrong |
| N1424 `disks/unheard-resume-keeps-ttl` | b44dbf74 | Wrong |
| X128 `cli/check-settings-fails-refused-flags` | 6ce2ccae | Wrong |
| N666 `disks/reader-on-sick-host-outlives-container` | bf08d5c1 | Wrong |
| N704 `sources/includes-partitions-unsynced-writes` | f99360bd | Wrong |

After N1440, 38 fixed cases whose waits or loop devices had changed were run in the same way. Two could not be set up on their old builds, which need the setting `to`; with it they
are wrong there. N1148 is right on 0.3.0, as its old script is, since no release had that bug. The other 35 are wrong, as they should be.

The 14 new open cases were also run with `CONTROL=1`, apart from N2613. That found one, N2622, whose converted script was wrong for want of a key file.

## Lanes

Twelve lanes became six: `unit`, `farms`, `system`, `lint`, `timed` and `faults`. The four that a review proposed would put `history`, `e2e`, `lab`, `faults` and the timed scripts
one after another, since each needs its cores to itself. By [their earlier times](ci-lanes.md) that is over 20 minutes, and `faults` would hold 16 cores for all of it.
The six are an estimate from those times too: no whole run was timed for this entry. Property tests have a fixed seed in the lane `unit`, and the history check keeps its fresh ones.

A lane now runs one script for each core, where it ran one for two. On four cores of a busy machine, 24 at once gave no failure in the 232 scripts about files, jobs, disks, names, the log and upgrades.

## Runs

These had four cores of a machine whose load average was between 40 and 200. Each is one run.

| Scripts | Program | Result |
|---|---|---|
| All that are not timed, 14 at once | f42f001d | 430 held, and N2614 did not show, since 5a844937 had fixed it. It took 10 minutes, of which the scripts that run alone took 3.5 |
| The 26 timed ones | 0.6.0 | 20 as expected, and 5 open bugs did not show. One could not finish, as below. It took 8.5 minutes, and N2613 one of them |

On 0.6.0, N2614 needed three tries, because crowded origins sent fewer than the 1,000 packets a second that it allowed. Idle ones send 150, so it now allows 400.

**One failure is unexplained.** In `reads/two-vlans-are-no-rivals`, a guest's socket reached its end in mid-read, and no daemon logged anything. The kernel logged no shortage of memory.
Four more runs were right. A stray KILL would look like this: process IDs came round within minutes, and older copies of these scripts, which signal processes that have ended, were
free to run on the machine. But the sender was not seen. The preamble's `stop` now signals only a live child, and a failed set-up in Python lists how each daemon ended.

## A second pass over the sleeps

A model went through every line with a sleep in the scripts and in `e2e`, `faults`, `files` and `history`, and read the scripts in which one might stand for an event.
22 scripts and one Go test now wait for the event, and 17 pauses whose purpose was not plain state it. Four new events are in the preamble: that a process is at rest after a signal,
that it waits in a given function of the kernel, that gc spares an image, and that an origin has recovered from a lost log.

| Case | What it waits for | Wrong on |
|---|---|---|
| `commit/cancelled-job-is-not-published` | `run` has taken its TERM | 88dce62a |
| `drain/waits-for-jobs-commit` | The host drains, and both commands are at rest | 88dce62a |
| `files/reader-can-be-killed` | The read is in FUSE | 88dce62a |
| `restores/late-receipt-shows-loss`, `upgrades/restore-from-before-gives-no-old-tag` | The host has saved its receipt | 88dce62a |
| `restores/verify-passes-sound-store`, `backup/fails-without-a-disks-image` | The origins know of the disk | 88dce62a |
| `restores/old-farms-backup-removes-no-image` | The store has the tombstone | 88dce62a |
| `names/removed-name-stays-removed`, `log/damaged-log-keeps-tags` | The loss is accepted | 88dce62a |
| `names/tag-counts-only-origins-with-image`, `log/witness-folder-refuses-publish` | `images --check` | 88dce62a |
| `warming/needs-the-hot-set`, `warming/goes-on-beside-stale-plan` | The image has a hot set | 88dce62a |
| `monitoring/survives-clock-set-back` | The host is up | 88dce62a |
| `gc/spares-image-of-cloned-absent-host`, a stated limit | The clone has given the image up | 88dce62a, and today |
| `gc/twin-host-frees-no-image` | The same | bd3661c |
| `gc/forget-with-one-origin-frees-nothing` | `images --check` | f99360bd, without the later flag `--stale-ok` |
| `backup/torn-copy-checks-without-forget` | `images --check` | 923280f7 |
| `disks/killed-resume-leaves-disk-kept` | The command is stuck at its output, and later has taken its signal | 9b4cd888 |
| `disks/unprinted-resume-waits-for-node` | The command is stuck at its output | b44dbf74 |
| `disks/interrupted-resume-leaves-disk-kept` | The command has called the node | b7283189, 5 runs of 5 |

Each but the stated limit passes today, at a load average of over 100. All passed with `CONTROL=1` too. `TestForgettingAHostWithVMsNeedsForce` waits until the origins count the host as down, and was not run against an old build.

**One conversion lost its teeth again.** `interrupted-resume` must end a reader while the node still waits for it. My first look for the event started two programs, and on crowded cores
the script then passed on the build with the bug. It now reads `/proc/net/unix` itself. A wait adds its own delay, which matters wherever a timer of the program's is already running.

**One was taken back.** `backup/torn-copy-checks-after-missed-removal` passes on 07bfadcb, which first had it as an open bug, with its sleeps or without. The file that its trigger
put back no longer exists, so no build was at hand against which to check a change.

**A wrong guess:** that the pauses after a change of key file were races. A daemon reads the file again when it next uses its key after a second, so starvation cannot defeat them.

What is left is not all timers. These pauses still stand for a farm that has settled, and were not converted:

- Those whose lapse could fail a sound program: `backup/verify-reads-past-page-cache`, `disks/clean-remount-keeps-disk`,
  the three `space/reserve-outlasts-*`, and `settle` in `TestRemovedNamesCostAnIdleOriginNothing`. Each waits for a daemon's writes to die down, which no command shows.
  A second look found an event for the three of `space`, which now also wait until the node's reserve is full. In a trial, the first script's `state.json` was not written again after the publish, and
  nothing in the second one's disk folder was written after the flush, so a lapse of their pauses should do no harm. Polling for a quiet spell would have weakened the Go test, so it is unchanged.
- A few dozen whose lapse would only make a case miss its bug, mostly in `log`, `gc`, `upgrades` and the timed scripts of `reads`, with the other uses of `settle` and two of `history`'s staged scenes.

## The Python scripts

They cannot use the preamble's verdicts, since a shell function cannot end the Python process that calls it. So `farm.py` keeps three short functions, and the scripts now call only those,
where about fifty calls spelled out an exit code and a prefix. Eight copies of a lone node's command line became one. `holds` lets Python wait for the preamble's events.
Three scripts had a variable named `wrong`, which would have hidden the function just when it was needed. A check of the syntax trees found no other.

## The socket that ended

The cause of the failure in `two-vlans-are-no-rivals` is still not known. Reading the node's NBD server gave one more way to get the same picture: it hung up silently on any failed write, and an injected
ENOBUFS gave exactly that end of file with nothing logged. That is fixed as [N2900](bugs/N2900-node-hangs-up-without-memory.md). Nothing shows that the kernel gave that error in the failed run,
so a stray KILL remains as likely. A Python guest whose socket ends now names its node, and says whether that still runs or how it ended, which will tell the two apart.

Many scripts signal a saved process ID, and two helpers computed an ID of 0, the whole group, when their process had gone. The preamble's `kill` now refuses any ID that does not descend from
the sandbox's keeper. All 67 scripts that use it and run side by side held. It does not reach the few signals sent from `sh -c`, from `os.kill` or from Go tests. Those go to a child that has not been reaped, or to a process
that was just looked up or must still be running. If such a process ended by a fault, its ID would have to come round within seconds.
