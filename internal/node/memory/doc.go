// Package memory divides a node's one memory budget, and says how much of it the machine can spare.
//
// "The machine" also means any cgroup, v1 or v2, that holds the node and had a limit when it started, if that is the fuller of the two.
// An idle node looks once a second. The default budget is an eighth of the machine's memory, from 256 MiB to about 8 GiB, and at most half of a
// cgroup's limit. When the node asks what the machine can spare, it leaves out the pool of huge pages, which it can never have.
//
// The budget leaves out the kernel's memory for sockets and files, the pages of replies that a client has not read, and guests' memory
// under vhost-user-blk.
//
// # Where the budget goes
//
// Each of these uses has a limit, and gives back what it does not need:
//
//   - The cache's index takes up to a quarter, so a cache of over about 70 times the budget cannot be filled.
//   - Each busy disk takes up to about 5 MiB, of which 4 are for its requests, whatever other disks do. Its connections have equal
//     shares of that, and no request waits for memory that another connection holds.
//   - Requests beyond those shares take up to a sixteenth. A request of over a thirty-second of the budget, rounded down to a power of
//     two, is served in parts. So is one that exceeds its connection's share while the host has nothing to spare.
//   - The index pages of all images in use take up to a sixteenth, and are read again when they are needed.
//   - The lists of what guests have read take up to a sixteenth, at about 100 bytes a piece. Beyond that, the guest that has gone longest
//     without reading new pieces loses its list. If its boot has not been handed in by then, it adds nothing to the image's hot set.
//   - The maps of where guests have written take up to an eighth, and are paged to disk beyond that. At about a million separate ranges
//     for each MiB of that part, the largest writers get ENOSPC.
//   - Threads take about a sixteenth, since the node runs at most one at a time for each 8 MiB.
//   - Pieces that wait for the disk take up to a tenth, and a third more while guests boot, so that guests' flushes do not queue behind
//     the cache's writes.
//
// # Decoded pieces
//
// The rest of the budget holds decoded pieces, which the node decompresses once for all its guests and keeps for later boots. It gives
// them up when less than a sixteenth of the machine's memory is available.
//
// An image's first boots on a host take less. Beyond 208 MiB for each attached disk, pieces that all guests have read make way for new
// ones. A piece is kept if a guest returns to it. When a guest detaches, the node decodes what it read for the next boot, as far as
// processors allow.
//
// # Ready memory
//
// The first use of a page is slow, above all in a VM. So an idle node takes part of its budget beforehand: enough to hold 896 MiB of
// pieces in all, and at least 192 MiB. It does so only while over half of the machine's memory is available, and gives it back when
// under a quarter is.
package memory
