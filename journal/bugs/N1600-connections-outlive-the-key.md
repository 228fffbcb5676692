# N1600: connections outlive the revoked key

## Who found it

A model tester, of the keys.

## How it showed

A key file was replaced, and the new label then revoked. `revoke` said "shut out", but that host read new images, and that origin voted.
Likewise a host went on after a renewed key had expired before its old one.

## Cause

Each side judges a connection by the key in its handshake, and the daemon kept the connections of its earlier key.

## Fix

A daemon notes its own key before each handshake. It closes the connection once it has a key of another label or farm, or once a renewed key
expires. A revocation that arrives during a handshake now closes that connection at once too.

## Cost

Replacing a key by one of another label makes the daemon reconnect, which took about 15 ms on loopback. It also ended the publishes under way,
until [N1765](N1765-new-key-file-ends-publish.md) exempted them.

## Tried

Closing them only when the daemon hears of its own revocation was rejected. A host that is cut off from the origins would keep its links to
peers.

## Test

`test/system/keys/revoked-host-is-shut-out.sh`, `test/system/keys/revoked-origin-cannot-vote.sh` and
`TestConnectionsDoNotOutliveThisSidesPresentKey`.
