// Package grid turns a roster into routes: which hosts a host links to, and whom it asks for a piece.
// Every host computes the same grid from the roster alone, so hosts agree without talking to each other.
//
// # Layout
//
// Each site is arranged by itself, and no route leaves it. The hosts of a rack form a row. Small racks are pooled,
// and large ones are split. Each row is a pod, unless the site has so many rows that they are grouped.
//
// A piece's key is hashed to one of a fixed number of slots. Each row deals all the slots among its hosts, and the host that
// has a slot is the row's delegate for its keys. For each slot, each pod elects one of its rows, and the site elects one of its pods.
// The delegate in the elected row of the elected pod is the root, and it alone asks an origin:
//
//	host -> its row's delegate -> its pod's delegate -> the root -> an origin
//
// Every step also has alternates, for when the first choice fails. An alternate delegate is the delegate of another slot, and follows
// that slot's route. A host therefore needs a link to each host of its row and one for each of its slots, however large the farm is.
//
// # Weights
//
// Hosts report their measured speeds. A row's pace is the speed that more than a tenth of its hosts reach, and at least two.
// A host near or above the pace has a full share, a slower one has less, and a far slower one has none. So a host
// that overstates its speed gets no more than an honest fast one. Rows and pods are weighed by their paces in the same way.
// A few empty hosts in a stocked row have no share either.
//
// # Invariants
//
//   - Along a route, ranks fall.
//   - A row's deal depends only on its own hosts. A host that is down keeps its slots.
//   - When a host joins or leaves a row, few slots change hands beyond its own.
package grid
