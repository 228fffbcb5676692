# N222: a node in its own PID namespace forgot an idle guest

## Who found it

A model tester, working on the clients part.

## How it showed

After a `qemu-img info` beside an idle QEMU, and a restart, the disk expired under its guest.

## Cause

Clients that the node cannot name share one marker file, which the first to leave removed. After a restart, any visitor also took
the guest's place, and freed the disk by hanging up.

## Fix

A marker goes with the last client that has it. An unnamed client that was cut off counts until a connection has written and hung
up.

## Test

`TestAVisitorNeverMakesTheNodeForgetAGuestThatItCannotName`.

## Cost

In such a container, a disk whose guest never wrote after a restart needs `detach --force`.

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
