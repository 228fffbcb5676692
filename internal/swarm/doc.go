// Package swarm gives a host verified pieces, from its cache or from the network, and serves its
// peers. It is a thin shell that runs a sched.Scheduler on real links, a real clock and a cache.
//
// # Routes
//
// Package grid says which host fetches each piece for the others, and package sched has the states of fetches and peers. A link is a
// connection on which a host asks for pieces. A host keeps links to the origins and to its neighbours, which are the hosts of its row
// and the next host on the route of each of its slots. With racks of 20 it has at most 74 neighbours, in a farm of any size. It closes
// any other link after 10 s without use.
//
// A host that is down keeps its slots for five minutes, unless it was drained. Slots are dealt by weight. A host has weight 1 if it
// reaches over half of its row's pace or has not been measured, 1/2 if it reaches over a third, 1/4 if it reaches over a seventh, and
// otherwise 0. A host that starts with an empty cache, while three quarters of its row are up and have pieces, has weight 0 until its
// first storm ends or it has had pieces for 30 s. Package speed measures a host's link.
//
// A piece's key is the start of its name, by which it is also placed. In a site that holds nothing yet, a host routes by stripes instead.
// A stripe is 32 pieces of a plan's order, which so take one exchange at each hop. A piece that no plan lists has none.
//
// # Whom a fetch asks
//
// A fetch asks the piece's delegate. If that fails, it asks a host that has advertised the piece, then the alternate delegates, and
// then an origin, beginning with those of its own site. Before it asks an origin, a root asks the next root, for as long as that keeps
// bringing pieces. An origin that has already sent the piece to that site names the host that got it, and sends it again only if the
// fetch insists. When no origin can be reached, the fetch asks a host in each other row, and then goes through its site and the whole
// roster, 32 hosts at a time.
//
// # Slow peers
//
// A host pings a peer that owes it a piece and is silent. The peer becomes suspect, and its requests move on, if it shows no sign of
// work within a timeout, or if its pieces queue several times as long as its neighbours' for two round trips. A peer that sends wrong
// bytes is not asked again for a minute.
//
// A route can be slow although every host on it works. So after 400 ms a guest's read is hedged, which means that an origin is asked
// too. As a rule that is not the origin at the end of the route, and the next origin is asked after 400 ms more. A peer that hedges
// keep outrunning becomes suspect.
//
// # Overload
//
// An overloaded farm looks like a failing one, but going round its hosts would add to the load. So the times above stretch with the
// node's wait for a processor, with the origins' queues and with distance, and pieces that arrive twice draw on a budget.
//
// A host's guests share one window of bytes in flight, and speculative prefetch gets what they leave of it. The window grows with what
// the link has carried, and shrinks while guests are behind and their pieces queue. Beyond the window, each guest has a reservation of
// 4 MB/s, so that one slow or distant source cannot hold up its other pieces. The reservation is a fifth smaller while the host's link
// or the origins' links have a queue, and lapses while that queue is over 200 ms.
//
// While a host's link is full and its own or other hosts' guests are late, it begins no new relaying, unless it trusts no origin. The
// hosts that it turns away go on along the route, so a piece may then enter a rack more than once.
//
// An origin keeps about 8 ms of data waiting for each of its network cards, and holds the rest back, so that the most urgent request
// leaves first, and then the oldest. It cannot see a bottleneck beyond its own card, which TCP shares out less evenly. It also leaves
// the card to TCP while other programs send much on it, or if the card has traffic classes. Behind a bridge, it knows of other programs
// by how long its own data waits. A copy to another origin gets what guests leave of the link, and at least 0.5 MB/s.
//
// # Guests go first
//
// Every request has one of four urgencies, and answers leave in this order:
//
//   - Demand: a guest is waiting for the piece.
//   - Soon: a guest is about to read it.
//   - Bulk: it is in the hot set.
//   - Idle: it is being placed.
//
// If a more urgent request joins a fetch, the whole route is told. A request names its guest at every hop, and each link serves guests
// in turn, so a greedy guest delays only itself. Hosts and origins limit the prefetch in flight, and lower the limit when answers begin
// to queue. Bulk is asked for and relayed in batches of 128 KiB.
package swarm
