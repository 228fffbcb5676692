# X146: a hung origin holds up a standalone guest's read

## Who found it

It was already known.

## How it showed

With one of two origins paused, a read took 11 s.

## Cause

A request moved on only when its link was given up.

## Fix

A piece that only origins owe which have been silent for 400 ms is also asked of one that is idle or answers promptly. The read then took about a
second. Dropping the link sooner was rejected, since no piece would then cross a slow one.

A guest's read of a piece that no origin has still waits five minutes. That is meant: a repeated publish can bring the piece, and a failed read can
cost the guest its file system.

## Cost

Some pieces come twice, above all to a reader on a very slow link.

## Test

`test/known/fixed/x146-*.sh`.
