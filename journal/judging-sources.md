# Telling a disk from what it came in

## The problem

At bd3661c, `--format raw` published a qcow2, VMDK or VHDX file as its container, and nearly every refusal advised that flag. A Proxmox backup, a WIM and a qcow2 file with no start were
published with no flag at all. Meanwhile sound sources were refused: OpenWrt's gzip files, bzip2, a `.tar.gz` with one disk, a server that needed 35 s.

Files, pipes and unpacked streams each had their own checks, and `--format raw` meant two things: "I believe that this is raw", which is often wrong, and "ignore any header".

## One decision for every layer

A source is now a stack of layers, and `layer.choose` judges each alike, from its content, its name and `--format`. If they disagree, the file is refused. `--force-raw` alone ignores a header.
The disk that comes out is checked once more, which catches `qemu-img convert` run on a packed file.

A guest can write any header, so a header with no name to confirm it is obeyed only if the rest of the file fits:

| Header | What must fit |
|---|---|
| Packed, or tar | At most 512 KiB follow its end. |
| qcow2 | One of the file's last 8 clusters is in use, or the file has a length that no disk has. With a backing file, the very last must be. |
| VMDK, VHD, VHDX, VDI | Nothing is checked, so they need their extension or `--format`. |

The old rule for qcow2 wanted the last cluster, which deleting a snapshot frees. An image that has lost a large snapshot and is left at a whole number of MiB still needs `--format`.

Refusing all data with no partition table would catch every unknown container, but also data disks, encrypted volumes and test images. So it is published with a line that says so, and the list of known
kinds has grown. A magic number of two bytes would refuse one random disk in 65,536, so zlib and binary cpio are confirmed by parsing. LUKS 1 is refused, since it is also an image format of QEMU's.

## Trailers

Data after a packed stream may be metadata, or the next member with a damaged header. It is left out if it is a little padding, or if a checksum, `--size` or the disk's own table shows that the disk is whole.
The gzip, zstd, bzip2 and lz4 decoders can say that no further member begins. The `xz` program calls a trailer corruption, so `feedXZ` holds the file's end back and looks for the last stream's footer.

## Bombs

The limit of [sources.md](sources.md), the stated size plus 2 GiB, refused a blank disk, and one whose partition had yet to grow. Unpacked zeros cost only time, and a forged table could already buy 256 GiB.
So every input now gets those 256 GiB, a stated size is believed, and a checksum or `--size` lifts the limit. The price is that a bomb costs minutes and no longer 2.4 s, and hours with a forged table.
What is saved in `TMPDIR` keeps the 2 GiB. [Testing](testing/sources.md#bombs) then narrowed this to zeros that follow some data.

## VMDK, VHD, VHDX and VDI

`qemu-img convert` writes a scratch file. `qemu-nbd` would spare that room, but the NBD client is in a layer above this package; it was not tried. QEMU cannot be left to itself:

- It opens whatever a VMDK descriptor names, even one inside a sparse extent of no sectors. So it gets a descriptor that is written here, and each file as an open descriptor, after the same proof as any source.
- It reads data past the end of a truncated file as zeros. `qemu-img map` gives the offsets, which are checked first.
- It reads a differencing VHD as if its parent were blank, and sizes some VHDs by a geometry that is smaller than the disk.

## Sectors of 4 KiB

Guests get sectors of 512 bytes, so they find no partitions on a disk whose GPT was made for 4 KiB, and publishing one spent its name on a disk that could not boot (N2609). Such a disk is now
refused (3467604c). A hypervisor can be set to present large sectors, so `--allow-large-sectors` lets it through. The rule at first [caught a hybrid ISO too](testing/buckets.md).

## Slow servers

Waiting longer for an answer would make a lost request cost minutes. Hanging up and doubling the wait would cancel each build of an image factory, and take 12 minutes for a build of 5. So a silent
request stays open, and is repeated beside itself after 30 s, then 60 s more, and so on. A server that needs 35 s is now published in 36. A stalled body is cut after 30 s, and then after four times as long each time.

A `Content-Encoding` counts as one more extension of the name. One that cannot be undone is refused unless the content is recognised, since a checksum of Brotli bytes proves nothing about a disk.

## Figures

Seconds for the disk of [proving-sources.md](proving-sources.md), from a local file, three runs each. The raw file takes 1.0.

| Source | bd3661c | Now |
|---|---|---|
| `.raw.xz` | 4.8, 5.5, 5.2 | 5.4, 5.3, 4.8 |
| `.raw.zst` | 2.4, 2.5, 2.4 | 2.5, 2.4, 2.3 |
| `.raw.lz4` | Refused | 1.5, 1.5, 1.3 |
| A sparse `.tar.gz` | Refused | 2.1, 2.0, 2.1 |
| `.vmdk` | Refused | 1.7, 1.6, 1.8 |
| `.vmdk`, stream-optimised | Refused | 3.7, 4.2, 4.5 |
| `.raw.bz2`, one run | Refused | 30.7; `bzip2 -d` alone takes 34.7 |
