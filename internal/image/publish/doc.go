// Package publish turns a disk image into pieces and an index, and gives the result a name.
//
// docs/publishing.md lists the inputs, and the three ways in which their bytes are proven. The finer rules are here.
//
// # Unpacking
//
// Without a checksum or a stated size, a file may unpack to the size that its disk states, plus 256 GiB, plus 100 times its own size. Only
// 2 GiB of those 256 may be other bytes than zeros, and only 32 GiB may come before the first data. A file from `zstd --long=31` takes up
// to 4 GiB of memory. An archive may hold 32 files beside its disk, and none of them may hide a second disk.
//
// A tar or zip archive, an OVA, a box and an OCI artifact share one rule of choice, in onlyDisk. A link that leads out of an archive counts
// as a second disk, and so does an empty file that is named as one. A tar archive needs the mark of its end, unless a checksum, a size or
// its own list of files shows that nothing is missing.
//
// An image or a zip archive that is downloaded, piped or packed is first saved in TMPDIR. A VMDK, VHD, VHDX or VDI is read in place if it is
// one uncompressed file on ext4, XFS, Btrfs or F2FS, and otherwise needs room for its data in TMPDIR. Backing files and VMDK extents are
// followed only on request, and only for an image that is a plain local file. A descriptor in an archive gets its extents from that archive,
// and they are saved in TMPDIR too. One that comes before its descriptor must have a usual name, such as disk-flat.vmdk or disk-s001.vmdk.
//
// An image, an archive or a packed file is never taken for a raw disk, even under --format raw. Under --force-raw, only what both the
// file's name and its header declare is unpacked. A qcow2 file may be named .img, but its backing file is then followed only under --format.
//
// # Downloads
//
// A download follows 10 redirects, and keeps the link's query out of messages. It waits a quarter of an hour for an answer, resumes after a
// break, tries again after a bad mirror, and obeys a Retry-After of up to 5 minutes. It gives up after two minutes of fruitless tries.
// Without a checksum, it resumes only under the same ETag or date, and otherwise reads again from the start and compares.
//
// A registry must use https unless it is on loopback. A tag gives the image for this machine's architecture, or is refused. An address with
// a digest gives that image on any machine. A checksum applies to the one disk file in the image.
//
// # Writers
//
// Renaming a file, linking it and changing its mode all count as changes to it. While a publish runs, QEMU cannot open the image for
// writing. A writer that stays idle is noticed if it is QEMU, a mount or a loop device. A lease shows any other on this machine, if the publisher
// is root or the file's owner. It cannot for a device, the file of a writable loop device, NFS, SMB or a layer under overlayfs. Where there is
// no lease, a writer shows by a write lock, by its descriptor or mapping in /proc, or, if another user hides those, by the file's absolute path
// among its arguments. A loop device whose file is out of sight, as in a container, needs a checksum. So does a read-only one whose file is deleted.
// QEMU's FUSE export is refused, so the image behind it must be published.
//
// # Reading only the change
//
// The publisher remembers its last 256 files in swarmboot/published under the user's cache folder. It reads only what differs from one of
// them if all of these hold, and the digest is then that of a whole reading:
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
