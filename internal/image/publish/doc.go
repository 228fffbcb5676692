// Package publish cuts a disk into pieces, encodes them with their index, and gives the result a name.
//
// Package source opens the disk. [Run] binds the name only after that package has proven the bytes that were read, and the
// [Destination] has made every piece durable.
//
// # Following a build
//
// While [Config.Build] runs, the unfinished file is drafted: its pieces go to the destination, but no index page does, and hosts learn
// of pieces only from pages. The finished file is then published like any other, with the draft's answers at hand. So no rule of the
// draft can change what the name stands for.
//
// # Reading only the change
//
// The publisher remembers its last 256 files in swarmboot/published under the user's cache folder. It reads only what differs from one of
// them if all of these hold, and the digest is then that of a whole reading with the earlier image's cutting:
//
//   - The earlier file is raw or qcow2, and the kernel guarantees that nobody has written, renamed or linked it since it was published.
//     Its file system has stayed mounted, so after a reboot the first publish reads everything.
//   - Its image has not been removed, and the key is not a contributor's.
//   - For a reflink copy, the earlier file is still in its place, on XFS or on Btrfs without compression.
//   - The name is new, since publishing a name again is a repair.
//
// With --base, the origins stand in for the backing file. If the base is a commit, or was published by 0.4.0, all of it is fetched.
// So it is if the backing file is at hand and not remembered, since the two are then compared.
//
// A checksum covers the whole of the file that is named, and one core computes it. So it costs little for an overlay, and much for a
// reflink copy.
package publish
