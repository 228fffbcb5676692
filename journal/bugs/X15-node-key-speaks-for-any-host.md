# X15: a node key could let `gc` free an image that another host uses

## Who found it

It was already known, from [roster.md](../roster.md) and the manual.

## How it showed

`gc` prints the ID of a host that holds an image back. Whoever had a node key could send a statement under that ID, with a high
version, which released the image. The next `gc` freed it under that host's disk. A check-in could also name any ID as its `formerly`,
which made the origin forget that host.

## Cause

All hosts share one certificate, and nothing else proved an ID.

## Fix

An ID is the hash of a secret in `host.json`, and its length says so. An origin checks the secret wherever it admits a statement. It
remembers nothing for this, so an empty, old or cut-off origin judges as well as any. `formerly` can name only an address.

An upgraded host takes such an ID, and names its old one in each check-in. After a meeting of all origins, one passes the old horizon
on and forgets the old ID. It first compares the old ID's trail with the one that the host had at its upgrade, so a copy cannot
retire its original.

## Test

`TestOnlyAHostsSecretSpeaksForIt`, the three tests of an upgrade beside it, and `TestAnUpgradedHostLeavesNoIDBehind`. The catalogue's
simulation now has forged statements, and hosts that are upgraded in mid-run.

## Cost

One SHA-256 for each statement. IDs have 24 characters, and an earlier release's `forget` takes such a host only by address. An
upgraded host is new to the origins, so its first lookup needs one whose disk takes a write. It has two IDs until it is checked in
while every origin is up. A host of an earlier release can still be spoken for, and so can any host to an origin of an earlier release.

## Tried

- Keeping the ID, and the secret's hash in its row. An origin that has not heard of the host would believe the first caller, and one
  of an earlier release drops the hash from the rows that it passes on.
- Forgetting the old ID at the check-in. Another origin may have a higher horizon for it, or a statement from a copy.
- A certificate for each host would also allow revoking one alone. That is a feature, and changes how every farm is set up.

## Another host's address

A node's key could also check in under a running host's address, and so change that entry of the roster. No key says which addresses are its
holder's. Refusing the second caller was rejected, since a thief who called first would lock the true host out.

A host now gives its ID to whoever opens a link to it. When two hosts have checked in with one address, the origin calls that address, and only
the host that answers there has the entry. The other still gets the roster, and its disks still count. This costs one connection for each
clash. If the origin cannot reach the address within 2 s, or the host there is of an earlier release, the latest caller has the entry, as before.
`test/system/keys/node-key-cannot-displace-running-host.sh` failed without this, and tries both orders.

## What stays open

A node's key can take the entry of a host that is off, until that returns, or list an address at which nobody listens. Calling every host at
each check-in would close that, but would shut out the hosts that an origin cannot call, which works today. It can also hold back `gc` by saying
that it has a disk, since a disk's image must be spared on its host's word. `revoke` and `forget` end both.
`test/system/keys/node-key-cannot-displace-stopped-host.sh` is expected to fail.
