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

Stores to a mapping are not judged. The kernel writes such a page through any handle, and reports a failure to whoever uses the file next,
so a refusal would fail the rightful writer. A program that only ever stores to a mapping is thus refused at its open, but keeps nobody out.

## Test

`test/known/fixed/x115-two-writers-on-one-file.sh`, `TestAFileHasOneWriterAlsoUnderItsNextServer` and `TestAWriteThatAFileRefusesIsTheJobsTrouble`.

The same ID covers [a saved libvirt domain](X115-saved-domain-loses-its-disk.md).
