// Package link carries wire messages over TLS. A Caller dials and asks, and a Server answers many callers, each through a Client.
//
// # A link's life
//
//	dialling -> greeting -> running -> ended
//
// Each end sends a Hello, and refuses another version. A Caller keeps what it is given to send until the link runs. Any error in either
// direction ends the link, and every open request with it. An ended link is never reused: package sched decides when to dial again.
//
// # Who writes
//
// A running link has two goroutines. The reader handles all that has arrived, and then writes the answers itself, as far as the kernel
// takes them at once. The writer takes the rest, and is the only one that waits for the socket. A Courier lets a third goroutine, which has
// queued a message, write it in the same way as the reader. If that is another link's reader, it first handles all that has arrived.
//
// # Invariants
//
//   - Send and Upload never block, so a scheduler may call them under its own lock.
//   - A link's queue of small messages is bounded. If the other end leaves more than maxOutbox unread, the link ends.
//   - Neither goroutine of a link waits for a disk. A piece that is not in memory is parked while another goroutine reads it.
//   - A piece that must first come from a publisher waits outside the queue, and holds nothing that another piece needs (pulls.go).
//   - Small messages leave before all pieces that have not reached the kernel, and the kernel holds little that is unsent.
//     So a pong's delay is the path's, and demand can overtake prefetch. Package sendqueue has the order of pieces.
//   - Only an origin holds demand back, and only while its own network card has a queue: see uplink. Any other bottleneck is shared out
//     by TCP, and the callers' windows keep its queue short.
//   - While the way to an origin has a queue, a caller's requests are batched (batcher.go). Pings and acks are timed, so they never wait.
//
// # Locks
//
// Locks are taken in this order: exchange.writing, Server.mu, and then one of Courier.mu and outbox.mu. socket.mu comes after
// exchange.writing too. Only exchange.writing and socket.mu are held during I/O. Only a link's writer waits for exchange.writing.
// A Store is never called under Server.mu.
package link
