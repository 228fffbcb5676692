# N85: a guest that connected was dropped when few descriptors were left

## Who found it

A model tester, working on the review part.

## How it showed

With two descriptors left, a guest finished NBD's handshake and was hung up on.

## Cause

Both front ends need more descriptors after `accept`, and dropped the client when they got none. Under vhost-user, the kernel also
discards the descriptors of a message that do not fit.

## Fix

Each such step waits, as requests do ([N84](N84-no-descriptors-fails-write.md)). A message's descriptors are taken by peeking at
it, so it stays in the socket until they all fit.

## Test

`TestAClientThatConnectsWaitsForDescriptors` raises the limit by one at each failure, so that every step lacks one once. It fails
on 352526e.

## Cost

One more system call for each control message.
