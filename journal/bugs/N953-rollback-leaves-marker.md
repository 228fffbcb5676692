# N953: after a rollback, a process that had hung up was the writer again

## Who found it

A model tester, who was given the fixes of hosts to break. It came from N841's fix, and was never released.

## How it showed

No guest could write after the next start, for as long as that process lived.

## Cause

Markers' names had gained a word. 352526e read them, but removed them by the name without it.

## Fix

Markers have their old names, and [one file](N841-node-enters-container-forgets-guests.md) says which namespace their PIDs are of.

## Test

`test/known/fixed/n841-*.sh`.

## Cost

None.

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
