# X127: an origin's restart forgets the VMs that ended well

## Who found it

Known before this round.

## How it showed

After a restart, an image's figures lack its earlier guests, and are marked as partial. An alert can fire again when an origin returns from a pause.

## Cause

An origin keeps those VMs in memory, and counts an event when it hears of it.

## Why it is open

A fix needs a stored history of up to 20,000 VMs, which is a new format. It was not attempted.

## Test

`test/known/x127-*.sh` is expected to fail.
