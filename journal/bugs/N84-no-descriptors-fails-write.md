# N84: a write failed after 10 s with no free descriptor

## Who found it

Model testers, working on the machines and review parts.

## How it showed

With the node out of descriptors for 15 s, a connected guest's write got EIO.

## Cause

The VMs' file system waits 10 s for a descriptor, and the error then went to the guest.

## Fix

A session repeats a request that lacked a descriptor, until its client goes or the node stops. Such a failure changes nothing in
the overlay. The file system keeps its 10 s, so that calls to the API and the node's stop stay bounded.

## Test

`TestRequestsWaitForDescriptors`. It fails on 352526e.

## Cost

None.
