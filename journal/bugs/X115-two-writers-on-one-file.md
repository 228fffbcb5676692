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

## Still open

Two programs that both map the file before any store is written back share its pages, and so count as one writer. The kernel tells the server neither of a
mapping nor of who has stored, so the server sees the same requests as when one of them only reads. Refusing every second open for writing would close that, but
0.5.0 lets programs hold such descriptors side by side. `test/known/x115-*.sh` shows it.

## Test

`test/known/fixed/x115-two-writers-on-one-file.sh` and `x115-stores-to-a-mapping-are-judged.sh`, which fails without its fix,
 `TestAFileHasOneWriterAlsoUnderItsNextServer` and `TestAWriteThatAFileRefusesIsTheJobsTrouble`.

The same ID covers [a saved libvirt domain](X115-saved-domain-loses-its-disk.md).
