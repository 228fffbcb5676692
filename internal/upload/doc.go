// Package upload is the publisher's side of `publish --to` and `commit`. It takes pieces from package publish, sends the origins
// those that they lack, and leads the image through its stages.
//
//	one stage:  send the pieces, all reread,  bind as safe,           record,             move any tags
//	two stages: send the pieces, deal that,   bind as bootable,       record, all reread, bind as safe and move the tags
//	early:      send the index,               bind as bootable, send, record, all reread, bind as safe and move the tags
//
// The first binding promises the tags. If they wait for warm hosts, the caller moves them in a further entry.
//
// To reread, each origin reads from its device every piece of the image that it has not just written, and mends what it can from
// the others. In one stage it does most of that while it answers Find. To deal that, the origins reread side by side and tell
// each other what they have read, and the first to know of a sound copy of every piece says so. If the upload has dropped an origin,
// each of the others must read everything before the binding. A commit has one stage, since a failed one must share
// nothing. So has a name that is bound already, and a source that could not be read again for a piece that proves to be damaged.
//
// An early upload puts its pieces in a spool on the disk, so that the link does not hold up the digest. The spool drains to the
// origins from the start, and meanwhile lends them the pieces that hosts ask for. The origins keep those, and copy them
// from each other once the rest has been sent. They are then offered like any piece, so only what an origin still lacks is sent again.
// It cannot lend what it takes over from a base, so the origins reread that first. It goes in two stages if one lacks a sound copy.
//
// On slow links, a piece that all origins lack may go as a recipe; see package recipe. If that fails, so does the upload, before any binding.
//
// The first binding is the commit point. Any later failure is originapi.ErrUnknown, since the origins may finish by themselves.
package upload
