# The roster, lookups and handshakes

Figures are from a shared 32-core AMD EPYC with a load of 20 to 25 from other work, three alternating runs each:

    go test ./internal/origin -run - -bench 'Join|Resolve' -benchtime 1x
    go test ./internal/platform/keys -run - -bench . -cpu 1

The first runs 1,000 check-in clients and two origins in one process, so its CPU is that of both sides.

## The problem

Hosts that start with their guests and see a partial roster all take themselves for roots, so joins must spread in
100 ms. A thousand hosts joining at once is a million entries to deliver from each origin. And a host is idle nearly
all its life, with a budget of 0.5% of a core.

## One open request for each host and origin

A check-in is an HTTP/2 request that streams both ways, and a host is up while it is open. That gives three things
with no code of ours: a closed connection ends the request at once; HTTP/2 pings are answered by the process and not
its kernel, so they find a paused host; and lookups share the warm connection. Polling was not built, since 100 ms
would mean 10,000 requests a second at each origin.

An origin encodes each batch of changes once, and all listeners walk the same list of batches.

| Least time between batches | 1,000 hosts have the whole roster | CPU-seconds |
|---|---|---|
| **50 ms** | 1.15, 1.45, 1.52 s | 23, 28, 26 |
| none (`coalesce = 0`) | 1.39, 2.12, 1.59 s | 31, 42, 28 |

The gain is smaller than expected, probably because a busy origin batches by itself. It is kept because a real node
also recomputes its routes for each update, which this benchmark leaves out. In a profile, decoding JSON was 14% of
the samples and merging views 27%: about 25 ms a host in all, once, which did not justify a binary format. Idle, a host
and its share of both origins use 0.03 to 0.04% of a core.

Check-ins are counted for each address, not replaced: after a quick restart the old one can end after the new one
began, and must not mark the host down.

## A restarted origin

Its first roster lists only those who have reconnected. Storing the roster would bring back stale hosts. Instead the
origin says whether it has run for 15 s, and until one has, a host keeps the entries that no origin lists. The cost: a
host that died during a restart of all origins vanishes after 15 s, instead of keeping its range for 5 minutes.

## Lookups

Taking the first answer would miss a tombstone or a disagreement, and would give neighbours different plans. Waiting
for all would put a silent origin's timeout on every attach. So the others get 50 ms after the first answer, and none
if their check-in is already broken. Of the answers with a plan, the lowest address wins.

Each attach's hold is synced before the answer, and all who wait share one write of one file. With 800 lookups at once
from 400 hosts, on ext4, the slowest took 124, 96 and 70 ms (42 ms in an earlier run). Answering before the sync would
be quicker, but an origin's crash could then let `gc` take a running guest's image.

## Handshakes

A host opens about 40 links at once. Time for one handshake, both sides, on one core:

| | ms |
|---|---|
| Go's default key exchange (X25519 with ML-KEM), and a signature check on each certificate | 1.23, 1.56, 1.15 |
| X25519 alone | 1.10, 1.09, 0.90 |
| **X25519, and no check of a certificate that equals our own** | 0.68, 1.01, 0.72 |

The last works because a role's key is derived from the farm's, so all nodes present the same certificate. The price
is that a single host cannot be revoked, and that recorded traffic has no post-quantum protection.

One wrong guess: that a client whose key the server distrusts would see the TLS alert. In TLS 1.3 the client's
handshake ends first, and a test got `broken pipe` or `client conn could not be established`, both marked worth
retrying. The server now names the farms that it trusts in its certificate request, and the client stops by itself.
