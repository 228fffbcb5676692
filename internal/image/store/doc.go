// Package store keeps an origin's images: immutable packs of pieces, and one small record for each name.
// No file is ever changed in place, and several processes may share a store.
//
// # What is derived
//
// The packs, the indexes in them and the records are the only truth. Two things are derived from them, so that work follows what has
// changed. Only the process that opens the store with OpenKept saves them, and only once the store is large.
//
//   - The piece table says where each piece is. It is a few sorted runs, each with the rows of some packs (table.go, run.go, lookup.go).
//     New packs make a run in memory, and Tidy merges runs into files.
//   - A section is some neighbouring leaves of an index. The store works out once which rows it uses (uses.go).
//     What an image uses is the union of its sections' rows.
//
// # Invariants
//
//   - A derived file names each pack with a hash of its table, and counts only for a pack that has that name and that table.
//     So one that is stale or foreign is only of no use.
//   - Nothing is taken from a derived file before its checksum has passed. What fails is made again from the packs, and the caller goes on.
//   - A section's rows count only while each is in the table, and none is known to be damaged.
//   - Verify reads every index page, and no section.
//   - What is derived only nominates packs for gc. The guard compares each with the pages of every image that stays (guard.go).
//
// # Collection
//
// A collection marks, chooses and copies beside publishes. To delete it pauses them, has the guard see the leases and the records that
// are new, and spares any pack with a piece that those need. See journal/the-piece-table-on-disk.md.
package store
