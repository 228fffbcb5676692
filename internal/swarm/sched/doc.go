// Package sched decides what to ask of whom, and when to ask someone else. It does no I/O and reads no clock, so the same code runs
// in a node and in the simulator. Nothing here is safe for concurrent use, and nothing depends on the order of a map.
//
// # Fetches
//
// A host has one fetch for each piece that anyone wants: a reader on this host, a waiter on another, or a lane of prefetch.
//
//	queued -> asking -> finished
//	          ^    |
//	          |    v
//	          paused
//
// A guest's fetch is queued until the window or the guest's reservation lets it start (demand.go, window.go). It then asks one peer at
// a time (choose.go). It fails over to the next when no trusted peer owes the piece, and hedges when one does but takes too long
// (hedge.go). With nobody left to ask, it pauses and then starts a new round. It finishes when the piece arrives or nobody wants it.
//
// # Peers
//
// A peer has a link (links.go):
//
//	unlinked -> dialling    it is a neighbour, or a fetch needs it
//	dialling -> linked      the handshake succeeds
//	dialling -> broken      it fails
//	linked   -> broken      the connection fails, or stays silent after a ping; every request on it fails over at once
//	broken   -> dialling    a neighbour's back-off has passed; any other peer becomes unlinked and sound instead
//
// Apart from that it has a circuit breaker (health.go):
//
//	sound     -> suspect    a ping times out (timeout.go), or it has too many strikes for slow pieces and lost races
//	suspect   -> half-open  after its probation it answers a ping in time, or it passes or refuses a trial
//	half-open -> suspect    it is sent a trial: a request that another peer is sent too
//	suspect   -> sound      it has delivered two pieces running in good time
//
// A peer that sends wrong bytes is also shunned for a minute. A shunned host is asked for nothing, and a shunned origin is not waited for.
//
// # Invariants
//
//   - Only a delivered piece clears a suspect neighbour. A pong or a new link proves only that small packets pass.
//   - No read waits for a trial while another peer can be asked.
//   - A host waits for a routed request's piece only if its rank for that piece is below the sender's. So no circle of hosts can wait for
//     each other, whatever their rosters (relay.go).
//   - A gateway lets a host that is cut off wait only for an origin, a holder, or a gateway that is nearer to an origin. So detours
//     form no circle either, and one that meets a route which waits for its sender does not wait for that route (detour.go).
//   - A guest's pieces leave its host at the reserved rate or faster, unless a queue shows that its link or the origins' cannot carry that.
//     What other guests read, and what holds up its earlier pieces, makes no difference.
//   - Overload is no fault. A peer is late only by comparison with what others answer meanwhile, and every timeout and hedge
//     delay grows with the host's wait for a processor, with distance and, where an origin is concerned, with the origins' queues (queues.go).
//   - An origin says how full it is, and has the last word on a second copy (origin.go). No word of a queue lasts 2 s,
//     so none can hold up the way round a later fault for long.
//   - Pieces that arrive twice draw on a budget. While that is spent, no piece is asked of a second peer (budget.go).
//
// Each rule has a scenario that fails without it: see testdata/README.md.
package sched
