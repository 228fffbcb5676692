# X115: two programs write to one file

## Who found it

A model that listed the limits which the documents admit.

## How it showed

Two unrelated processes wrote to one `--file` in turn.

## Cause

The node sees only the file's server, and that took any opener.

## Fix

The server applies the node's rule to its handles. A handle belongs to the process that opened it, so inherited and passed descriptors work.
All loop devices count as one writer, so that two partitions can be mounted. The server tells the node before it refuses a write, so that is the
disk's lasting trouble, and `run --commit` refuses. A refused open is no trouble, like a stranger's refused connection.

A second writer's open waits a second before it fails, since the kernel reports a close late.

Stores to a mapping are judged when the kernel writes them back, which it does through the handle that was last mapped for writing. At first they were
not, since the kernel may report the refusal to the rightful writer too. But that is an error, where the other way is a mixed disk. It has a cost: if a second program maps
the file through a writable descriptor, even only to read, the first's stores count as the second's.

## Two mappings

Two programs that both map the file before any store is written back share its pages, and so counted as one writer. The kernel tells the server neither of a
mapping nor of who has stored. But a store needs a handle with `O_RDWR`, and the kernel writes a mapping back before it releases that. So the server refuses a
write-back while two processes have such handles, and then until those handles are closed. It also has the refused pages dropped.

The cost: a program that stores to a mapping gets EPERM from `msync` even if the other process never uses its descriptor. The refusal is the disk's trouble.
Write-backs no longer take the pipeline.

| Weighed and dropped | Why not |
|---|---|
| Refuse every second open for writing | 0.5.0 lets programs hold such descriptors side by side, and most never map |
| Look for mappings in `/proc/PID/maps` | `munmap` writes back while it takes the mapping away, and other users' lists are hidden |

## Test

`test/system/files/refuses-second-writer.sh`, `x115-two-mappings-count-as-one-writer.sh` and `x115-stores-to-a-mapping-are-judged.sh`, which fail without their fixes,
 `TestAFileHasOneWriterAlsoUnderItsNextServer` and `TestAWriteThatAFileRefusesIsTheJobsTrouble`.

The same ID covers [a saved libvirt domain](X115-saved-domain-loses-its-disk.md).
