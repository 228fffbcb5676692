// Package fleet is an origin's knowledge of the hosts: who is checked in, who has called, and who has gone.
//
// A visit is one check-in. Visits are found by a host's ID, where the roster knows hosts by their addresses.
//
// # Invariants
//
//   - A host is answered only once the log or this origin's file of callers has it, or that write has taken a second. So gc still knows
//     of the host after a restart.
//   - A host counts as down only once its departure is among the catalogue's news.
//   - An address has one place in the roster. If two hosts claim it, the one that listens there gets it.
//   - A host that changes its address keeps its ID, and its old address leaves the roster.
//   - An ID that two running hosts have shown is refused for the rest of this run, so that both take new ones.
//   - A roll call counts a host as heard only if it has answered since the call began.
//
// # Hosts' check-ins
//
// Each node keeps a connection open to every origin, and counts as up if any of them says so. The other hosts hear at once when it joins
// or stops, and after 7 s when it goes silent. While no origin can be reached, hosts keep the last roster. Package roster says what they
// are sent. Over the same connection, an origin asks a host to drain, to count an image's pieces, or to say which images its disks use.
//
// # Ephemeral hosts
//
// Time in which the origins are off, are paused or have no majority does not count toward an ephemeral host's silence. The images of
// one that lapses get the trash's grace. If it returns, it keeps its disks, unless gc has freed their image meanwhile.
package fleet
