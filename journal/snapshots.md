# Starting jobs from a snapshot

## The problem

Once storage is quick, a guest's own boot is most of a job's wait. A trial by hand resumed in 0.4 to 0.8 s a guest that boots in 17 to 21 s
under emulation. It took an 80-line script, and memory started on the wrong disk without complaint. [parts](parts.md) and
[shared-files](shared-files.md) gave the storage. This entry is about driving QEMU. Only the chosen design of each row was built.

| Choice | Why | What was passed over |
|---|---|---|
| A stand-in takes QEMU's place, in the arguments and on the `PATH` | Most real jobs start QEMU from a script. The stand-in sees the final arguments, and QEMU keeps its process ID | Rewriting only `run`'s own arguments, with which every script would have booted |
| Both sides describe their machine through QMP | A machine can be written in many ways, and QEMU has resolved them all. QEMU's own checks accept an added device and any disk | Comparing the commands' text, which differs for harmless reasons such as a log's path |
| The guest is migrated while it runs | The stream then says "running", so a clone obeys its own `-S` and needs no `cont` | `stop` first, as in the trial |
| The memory is a memfd while it is saved | A killed command leaves no secrets on the host's disk | A temporary file |
| Only `snapshot` may publish the part `qemu-snapshot` | The digest then ties the memory to its disk | A hash of the disk in the description, which needs the whole disk read |
| A snapshot is a release, and the guess of a parent prefers images with the same parts | It shares most bytes with the image that booted, but is read as the last snapshot was | A commit, whose parent is its base |
| QMP is 200 lines of this project's | digitalocean/go-qemu, the one library that the search found, cannot take an open connection, limits a reply to 64 KiB, hands a buffer to another goroutine while its scanner goes on, and imports a libvirt client | That library |
| The guest agent sets the clock | Linux reads the hardware clock only when it boots or wakes | Advancing the virtual clock in the stream. By reasoning, not by trial, a jump of hours would set off systemd's watchdogs. So a guest with no agent still starts with the snapshot's time |

## What went wrong

- The first design published after the job's end, as `run --commit` does. Keeping a disk reopens it and changes its revision, so nothing could show
  that it was still the saved one. `snapshot` now publishes before it gives the disk back.
- Turning `x-ignore-shared` off after the load was followed once by a crash of QEMU 10, whose guest exited at once. The likely cause is a
  command about migration during QEMU's exit. The command is gone, and the crash has not come back.
- A standalone run read the state with `os.ReadFile` from the mount that it serves itself, and deadlocked in `epoll_ctl`. Not even KILL ended
  a debugger's wait for it. `openUnpolled` is the fix.
- The guest agent of 7.2 sets no time at all without `/sbin/hwclock`.
- A snapshot of 7.2 with two processors is refused by QEMU 10, which sets CPUID's bit for hyper-threading where 7.2 did not report it.

## Measured

`bench/resumes real`, one run on four cores of a crowded machine, under QEMU 7.2's emulation. [timing-resumes](timing-resumes.md)
has later runs. A resume through `run` took 60 to 75 ms more than one from local files. Timestamps in three resumes of a smaller guest divide that:

| Step | ms |
|---|---|
| `run` starts | 9 to 12 |
| The attach | 4 |
| The parts' mount | 2 to 14 |
| The guard, the keeper and the stand-in start | 21 to 23 |
| 23 QMP calls that describe the machine | 13 to 15 |
| Hashing a kernel and an initrd of 20 MB | 5 |

So four starts of this program are half of it. Not tried: skipping the stand-in when QEMU is the command, and hashing while QEMU starts.

The first snapshot found 1 MB of its 160 MB among the stored pieces, although its page cache holds blocks of the disk. A piece spans several blocks, and
memory has them in another order. The next release's snapshot found 46 MB.

The recorded resume has 9,300 faults, and 8,300 of them end in a private page, since the job starts a process. It touches 38 MB, where the
boot reads 49 MB. So for this small guest a resume saves the boot's thinking, and hardly any bytes.
