# How connections begin and end

Three faults had one cause: each port and each client made its own connections. They now share `internal/platform/gate`.

## Connections with no key

With a limit of 256 descriptors, idle connections to the peer port used them all, and a disk then failed to sync. In
`e2e.TestIdleConnectionsLeaveDescriptorsForGuests` the first release also locks `images` out of an origin.

| Option | Verdict |
|---|---|
| A shorter handshake deadline | Whoever can open connections faster still takes everything |
| Stop accepting at a limit | Saves the descriptors, but idle connections then lock the peers out |
| Close the oldest at once at a limit | A storm larger than the limit closes its own handshakes |
| A limit for each address | A lab's farm, or a NAT, has one address |
| `TCP_DEFER_ACCEPT` | One byte defeats it |
| Close the oldest once it has had 0.5 s, and let the rest wait in the backlog | Taken |

Only the last was built. By itself it drains a backlog at two rounds of places a second, so 640 idle connections ahead
of 32 places would hold a peer up for 10 s, past its deadline. The kernel knows how long a silent connection has been
open (`TCP_INFO`), backlog included, and counting that time brings the wait to 0.6 s. Connections that send a few bytes
and stall still get a whole turn: 64 of them ahead of 32 places cost 1.0 s. With the units' limit there are 2,048 places,
so by the same arithmetic a full backlog of 4,096 drains in 1 s. 400 peers that dial 32 places at once all get in, in
under 0.7 s on 3 cores.

A connection stops being a stranger only when its handshake has ended. `VerifyConnection` looked like the natural hook,
but TLS 1.3 calls it before the client has proved that it holds the certificate's key.

## Trust that ends

After a whole rotation, a host with the old key kept its open connections and read a later image.

| Option | Verdict |
|---|---|
| Check the key at each request | Misses a check-in, which is one long request, and costs time on the data path |
| Give connections a lifetime | Needless redials in every storm, and a window as long as the lifetime |
| Close everything when the file changes | Three rounds of redials for one rotation |
| Check open connections when the key has changed, looking once a second | Taken |

The list holds connections by weak pointers. Telling it of each close would have needed a wrapper round the socket or
a hook in four owners, one of them `net/http`. `e2e.TestKeysRotateUnderLoad` passes with the closing in place: no read takes over 2 s.

## Name servers

Go's resolver gives a dead first server 5 s, and the dial's limit was 5 s, lookup included. Starting that limit after
the lookup is not enough. The scheduler hangs up a link that is silent for 5 s, which cancelled the lookup, and a control
call has 10 s, which a search list exceeds. So a lookup outlives its caller, its answer is remembered, and a call's clock
starts once the name is known. A later dial gives a fresh lookup 250 ms and then uses the remembered addresses, which is
safe because keys say who is who. With a lookup of 12 s, `images`, `publish`, `gc`, `farm` and `attach` all work.

Dialling each address from a goroutine of its own broke the history check, whose observer dials from a thread that is in
another network namespace. A lone address is now dialled on the caller's thread.

A port now has at most 256 places, and reads 8 KiB from a stranger, which bounds their memory too
([N65](bugs/N65-memory-keyless-handshakes.md)).
