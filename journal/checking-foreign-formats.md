# Checking other hypervisors' images

## The problem

VMDK, VHD, VHDX and VDI were left to `qemu-img`. It is made to run what it can: it reads zeros past a file's end, and passes over
fields that it does not know. A model tester published five kinds of wrong disk with exit 0 (N1570 to N1574). A seeded test that
cuts and zeroes files of 13 kinds then got 24 wrong disks from that code, from VMDK, VHD, VDI and OVA.

## The options

| Option | Outcome |
|---|---|
| Run `qemu-img check` first | Not built. It has no check for VHD, and knows no more fields than the reader. |
| Read every format here | Not built. The bytes would rest on four new readers, with few real files to try them on. |
| Check the tables here, and let QEMU map or convert | Chosen. A mistake in a check can only refuse a file. |

## What is checked

| Format | Checks |
|---|---|
| All | Each table and run lies in the file, and no two runs overlap. |
| VMDK | Version, flags, line ends, encryption, parents, the footer, the spare tables, and each grain's marker. |
| VHD | The type, both checksums, and that no sector which the bitmap calls unwritten has data. |
| VHDX | The parent flag, the sector size, and each block's state and place. QEMU checks the checksums and the log. |
| VDI | The type, and extra data in blocks. |
| OVA, box | The manifest's checksums, missing files, chunks and parent disks. |

Comparing a VMDK's two copies of each table was not enough: they lie side by side, and the seeded test zeroed a part of both. The
directories must now agree too, and an empty one may not have grains after it.

Damage to uncompressed data, or zeros in a table that has no copy, leaves another valid image. Only a checksum shows that.

## Other programs' files

The samples of dfVFS, COT and govmomi were tried, and none is committed. The 14 sound images that 0.5.0 read kept their digests. A
VMDK with a footer, which it refused, now gives QEMU's disk, alone and with its manifest in an OVA. Five differencing images are
refused as such. Two images that QEMU cannot open either are refused as cut or damaged.
