// Package source opens, unpacks and proves a disk image, and gives it as a guest would see it. Package publish cuts that into pieces.
//
// docs/publishing.md lists the inputs, and the three ways in which their bytes are proven. The finer rules are here.
//
// # The life of an input
//
// [Open] takes a source apart one layer at a time, until a disk is left. It refuses at once whatever can be refused without reading
// everything, and collects the checks that must wait. The caller then reads [Input.Disk] anywhere, or the stream in order.
// No byte may be relied on until [Input.Prove] has passed.
//
// # Where things are
//
//	Addresses        url.go, artifact.go, containerdisk.go, and package remote for the protocols
//	What a file is   kinds.go lists every kind; sniff.go, signatures.go, headless.go and format.go choose one; layers.go opens it
//	Packed files     packed.go, decoders.go, xz.go, and growth.go against bombs
//	Archives         archive.go, tar.go, zip.go, appliance.go, and members.go for the choice of the disk
//	Disk formats     raw.go, qcow2*.go, backing.go, vmdk*.go, vhd*.go, vdi.go, and convert.go for what qemu-img reads
//	Proofs           proof.go has the rule; checksum.go, writers.go, openers.go, readings.go and base_proof.go apply it
//	Builds           unfinished.go opens a file that is still being written, and proves nothing
//	Earlier files    lineage.go, version.go and reflink.go show where a disk differs from one that was read before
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
// # Writers
//
// Renaming a file, linking it and changing its mode all count as changes to it. While a publish runs, QEMU cannot open the image for
// writing. A writer that stays idle is noticed if it is QEMU, a mount or a loop device. A file lease shows any other on this machine, if the
// publisher is root or the file's owner. It cannot for a device, the file of a writable loop device, NFS, SMB or a layer under overlayfs. Where
// there is no file lease, a writer shows by a write lock, by its descriptor or mapping in /proc, or, if another user hides those, by the file's
// absolute path among its arguments. A loop device whose file is out of sight, as in a container, needs a checksum. So does a read-only one whose
// file is deleted. QEMU's FUSE export is refused, so the image behind it must be published.
package source
