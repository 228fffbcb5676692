# A disk belongs to one job

Four faults, each reproduced with QEMU 7.2 against the first release, had one root: the node knew connections and names, and
neither is a job.

- A retried job repeated `attach` and booted the dead job's writes. The same command made a kept disk writable.
- Two QEMU processes wrote to one disk, and one overwrote the other's sector.
- After a node restart an idle QEMU had no connection, and `detach` deleted its disk. It had still not reconnected after 10 s.
- A full overlay paused the VM, because QEMU's default is `werror=enospc`.

## Knowing that a guest is alive

| Option | Verdict |
|---|---|
| Refuse `detach` for a while after a restart | An idle guest outlasts any such time, and every dead job's clean-up waits for it |
| Remember that the disk had a client, until one comes and goes | A guest that exits while idle never comes back, so its disk always needs `--force` |
| Have systemd hold the connections | Works only under systemd, and a request that was half read at a SIGKILL cannot be resumed |
| Look for the client's old socket in the kernel | QEMU closes it when it starts to reconnect, and has none while it backs off |
| Remember the process | Chosen. `SO_PEERCRED` gives its PID, and its start time and the boot ID rule out a reused PID |

A process that hangs up is forgotten at once, since a test harness may be its own NBD client and call `detach` while it lives.
If it hangs up while the node is down, nothing tells it from a QEMU that is backing off, and the node errs towards keeping the disk.
Only a connection that finished its handshake counts as hanging up, since an attempt to reconnect may be abandoned halfway.

The process is noted on the way to a guest's first read, so the note must be cheap. A field in `vm.json` would cost two syncs
for each change. No process outlives a power loss, so no sync is needed: each client is an empty file whose name says everything.
Making or renaming one is atomic under SIGKILL, and needs no data block on a full disk.

## Who may write

NBD has no way for a client to say that it only reads.

| Option | Verdict |
|---|---|
| One process may connect | Nobody could copy or inspect a running guest's disk |
| The first to connect may write | A reader that came first, such as a backup, would keep the guest from starting |
| The first to write is the writer | Chosen |

Two QEMUs may both connect before either writes. Refusing the loser only while the winner lives is not enough: it would later
write from a page cache that no longer matches the disk. So whoever overlapped a writer stays barred until it hangs up.
A barred process is still offered a writable disk when it reconnects, because QEMU spins on an export that has turned read-only.

A newcomer waits up to 1 s for the writer to go. Otherwise the second of two commands in a row could be made a reader while the
server was still finishing with the first. The price is that a reader beside a running guest starts 1 s late.

## Smaller choices

- `--resume` fails if there is no disk. Making one would hand a blank disk to a job that asked for its old writes.
- Plain `detach` of a kept disk succeeds and does nothing. Failing would break every clean-up step that follows a `--keep`.
  `--force` does not delete it either, since clean-up steps use that too.
- An odd-sized disk is rounded up to a sector, also in old records. Accepting the last sector's write and dropping its tail
  would have lost bytes.
- User names go through `getent`, because Go's resolver in a static binary reads only `/etc/passwd`.
