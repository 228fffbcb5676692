// Package cache keeps verified pieces on a host's disk, for all its VMs and its peers. Every piece can be fetched again, so the cache
// trusts nothing on that disk and lets no reader wait long for it: damage and delay are both misses.
//
// Pieces are appended to segments, which are files that are evicted whole. docs/formats/cache.md has their format.
//
// # States of a piece
//
//	absent --Put--> buffered --writer--> written --syncer--> durable
//	absent --Open--> recovered --reverify--> durable
//
//	buffered   It is only in memory. While guests boot, it may linger there for up to 30 s, so that their flushes have the disk.
//	written    It is in a segment and in the index, but the segment has not been synced since.
//	recovered  An earlier run's table lists it. This run has yet to sync its segment and check its hash.
//	durable    It is verified, and its bytes, its record and its segment's name have all been synced.
//
// A piece can be read in all four states. It becomes absent again if it is the oldest in a full buffer, if it fails a check, or if its
// segment is evicted, loses its name or cannot be synced. In a Config.Shared cache, recovered pieces never become durable.
//
// # Invariants
//
//   - Bytes from the disk are checked before they are returned. The first check of a recovered piece is its SHA-256. Other checks use
//     a faster checksum, which was made from bytes known to be right and never leaves memory: see package quicksum.
//   - Only durable pieces are advertised, so a power loss does not make the host's advertisements false.
//   - The device gets a segment 512 KiB at a time, so others' syncs never wait long behind the cache's.
//   - A segment whose sync has failed is discarded. The kernel may have dropped its pages, and a second sync would not report that.
//   - Put never waits for the disk. When the disk falls behind, [Cache.Congested] asks prefetch to pause, and then pieces are dropped.
//   - A read that overruns its timeout is abandoned, and no other Get goes to the disk until it has returned.
//     So a hung disk holds a bounded number of threads and buffers. Only [Cache.Await] waits on, for 2 s, so that a short stall
//     does not send peers' prefetch to the origins.
//   - The writer makes room before each write, so the files stay within Config.Limit and the index within Config.MaxPieces.
//     If it cannot durably delete a segment, it writes nothing more until it can.
//   - The cache leaves a reserve of its disk free, and gives up segments when a guest's write finds the disk full: see [Precedence].
//   - The cache deletes only files that are named like its segments, and never appends to an earlier run's.
//
// # Eviction
//
// A segment takes pieces of one [Worth], so pieces of like value leave together. Its value falls as its pieces go unread. Age is
// measured in bytes written to the cache and not in time, so an idle host forgets nothing. Segments with pieces that a [Watch] spares go last.
//
// # Goroutines and locks
//
// The writer creates, extends and discards segments. The syncer makes them durable in groups, and the reporter calls Config.OnDurable.
// There is one lock, which is never held during I/O or a callback, so a scheduler may call in under its own lock.
package cache
