// Package overlay keeps one guest's writes over a read-only base disk. It has the only copy of them, so it prefers an error to wrong bytes.
//
// Writes are appended to a log of checksummed records, which is stored in files called segments. A map of extents says where each range's
// newest bytes are. A checkpoint saves the map, so that Open replays only the log's tail. Compaction copies what is still live in
// old segments to the end of the log. docs/formats/overlay.md gives the formats and the order of writes.
//
// # States of a record
//
//	appended      It is in the log and the map, so reads see it.
//	acknowledged  An ack file covers it, so the guest may be told that the write is done. It survives the death of the process.
//	synced        It is on the device. Disk.durable is the end of such records.
//	marked        The mark, which is synced after the log, covers it too. Disk.marked is the end of such records.
//	flushed       It is marked, or the write-ahead log (WAL) has a synced copy, so a flush may return. Disk.flushed is the end of such records.
//
// Always, Disk.marked <= Disk.durable <= Disk.end, and Disk.marked <= Disk.flushed <= Disk.end. If there is no room for an ack file, or the node cannot identify the kernel's boot or
// the file system's mounting, a write is flushed before it is acknowledged.
//
// The ack file and the mark protect no data. They let Open tell a log that has lost records from one that a power loss has cut short.
// Open drops a torn tail only if no flush covered it, and no ack file from this boot and mounting does. Otherwise it fails,
// and destroys nothing. Both can go back with the log, so under a client that may come back it also fails if the log is short of
// Options.Watermark, or if the file system was mounted again and there is no watermark.
//
// # States of an overlay
//
//	normal    Flushes reach the device.
//	broken    A sync has failed. Reads go on, but every write and flush fails until the next Open, because the kernel
//	          may have dropped the pages that it could not write, and a second sync would succeed without them.
//	closed    Close has flushed it, if it was not broken, and released its files.
//
// # Invariants
//
//   - Extents never overlap, and each one is either a zeroed range or lies in a record of a listed segment.
//   - A range that was written or zeroed never shows the base again. If its record is damaged, reading it fails, also after compaction.
//   - Every chunk that is read from the log is checked. Checksums depend on the overlay's salt and the position in the log,
//     so neither misplaced bytes nor a guest's imitation of a record can pass for one.
//   - A write never reads the base, so it never waits for the network. A read never waits for a write, a sync or a compaction.
//   - A failed or torn write leaves each sector old or new.
//   - A checkpoint replaces the last only after every record that it relies on has been marked. A segment is removed only after
//     a checkpoint that does not need it is durable.
//   - The WAL holds only whole, checked records, which follow the mark without a gap and lie in one segment whose name is durable.
//     Its sectors are used again only after the mark has passed them. Open and Close leave a mark without a WAL.
//   - A torn record is erased from the device before another takes its place.
//   - A pass of compaction sets aside all the room that it needs, under the limit and on the host, so no guest can keep it from finishing.
//     A write that lacks room meanwhile waits for the pass.
//   - A failure of compaction or of a checkpoint loses nothing. Writes slow down as that work falls behind, and then wait for it.
//
// [Disk] gives the order of the locks.
//
// # Space
//
// Three bounds can make a write fail with ENOSPC, each only once compaction can free nothing more:
//
//   - Options.Limit bounds the overlay's files. Part of it is set aside for compaction and for the next checkpoint. Each separate range
//     also costs up to about 170 bytes, for its header and its entries in checkpoints and the spill file, so lone sectors fill less of the limit.
//   - A [Room] lets an overlay grow only while it is at most eight times the host's free space. So the largest is refused first.
//   - A [Budget] bounds the memory of all maps. Pages beyond an overlay's part spill to a file, but each still takes a little memory,
//     and when those fill half of the budget the largest maps may not grow.
//
// Zeroing may go further into the limit than writing. Zeroing that frees 4 KiB or more may go further still, and may use the host's
// reserve, so that a guest with a full disk can trim it for as long as the device takes the record.
package overlay
