# X15: a node key can let `gc` free an image that another host uses

## Who found it

It was known before this round, from [roster.md](../roster.md) and the manual.

## How it shows

`gc` prints the ID of a host that holds an image back. Whoever has a node key can send a statement under that ID, with a high
version, which releases the image. The next `gc` frees it under that host's disk. No fault causes this: it takes someone who holds
a key and means harm.

## Cause

All hosts share one certificate, and nothing else proves an ID.

## State

Open. It contradicts promise 6, and a fix is still to be tried. `test/known/x15-node-key-releases-for-another-host.sh` shows it.

## The fix to try

A host keeps a secret in `host.json`, and its row keeps the secret's hash from the first statement that has one. A later statement
without that secret is refused like a clone's. Two hashes for one ID, from origins that were apart, fork the row, which then
releases nothing. It has to go through the catalogue's simulation, and hosts of earlier releases stay unprotected until they are
upgraded.

A certificate for each host would also allow revoking one alone. That is a feature, and changes how every farm is set up.
