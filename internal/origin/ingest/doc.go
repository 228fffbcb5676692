// Package ingest is an origin's side of a publish. Package upload is the publisher's.
//
// A publish takes a lease, asks which pieces the store lacks, and sends those. Ready then checks the image, the log binds its name, and
// OfferImage has the store record it. An early publisher also lends its pieces, so that hosts can boot before the upload has ended.
// If the publisher goes away after the binding, the origin takes the remaining steps itself.
//
// A lease keeps gc from the pieces that one publish relies on. It lasts as long as its request, and the word means nothing else.
//
// # Invariants
//
//   - A name is bound only to an image that the request's lease has readied. It is bound as safe only if the store's older pieces of it
//     have been read from the device.
//   - Another origin's reading of a piece counts only toward making an image bootable, and only while that origin has the upload's lease.
//   - The store is pinned from the last check until the outcome of the binding is known, since the lease may end in between.
//   - An image that was recorded before it was read is noted in a file, and does not count as held here until it has been read.
//   - The origin finishes no publish whose publisher still has a lease that has readied the image.
//   - A tag that the origin moves for a publisher follows a reading of the whole image.
//   - Hosts hear nothing of a contributor's upload, which may hold a guest's writes.
//   - The leases of commits and of contributors have places of their own, and their rereading pauses for a release's.
//
// # Warming the farm
//
// A wait for the farm ends when every host that is up and in service has the hot set and its share on disk. Those hosts also divide the
// shares of any in their row that are down or draining, until these return.
//
//   - Once the last host is done, all are asked again, so one that has just died is not counted.
//   - If a host goes down or is drained meanwhile, the wait lasts 10 s more, and then until the shares that have grown are fetched.
//   - If a cache loses part of the image, a host is put back into service, or a share that did not fit has shrunk, the farm gets the
//     order again, up to three times in all.
//   - Hosts that start within ten minutes get the order too.
//   - A host works on its latest 16 orders, of which the latest has the first call on its cache. If a command still waits for an earlier
//     one, the host is given that again.
//   - The wait is given up once no host has fetched another 512 pieces, or about 15 MB, for ten minutes. The hosts go on.
package ingest
