# Testing the sources of publish

A model that had not written the code tried to break [the judging](../judging-sources.md) and [the proving](../proving-sources.md) of sources, on the real program.

## What was tried

One 8 MiB disk went into 91 files, made with qemu-img, tar, zip, 7z, cpio, ar, arj, gcab, pigz, xz, zstd, bzip2, lz4, lzip, lzop, brotli, compress, gpg, makeself, base64, uuencode and img2simg.
Each was published under its own name, under `disk`, under `disk.img`, with `--format raw`, and through a pipe with a checksum. Each digest was compared with the plain disk's.
Some 45 more runs used nginx on loopback (plain, gzip, redirected, throttled), links, loop devices, overlayfs, split files, VMDK extents and backing files. Twelve files were bombs, oversized or empty.

Not tried by this tester: sshfs and other FUSE file systems, a registry, squashfs, servers that drop connections, and files from VMware or Hyper-V themselves.

## What held

Every supported format gave the plain disk's digest under its own name. No truncated image gave other bytes. No container with a known header was published raw by any route.
Open writers were refused, on overlayfs too. Extents and backing files were read only on request.

## What broke, and is fixed

| Fault | Fix |
|---|---|
| A tar of `seed.img` and a root disk in gzip, zip, 7z, lzop, QED or Android's sparse format published the seed. | A file that may hide a disk counts as one, and so does a companion over 1 MiB that is larger than the disk. |
| lzma with unusual settings, `compress -b12`, ARJ, big-endian cpio, gpg, base64, makeself and a zip with a stub and a comment were published raw. | `signatures.go` checks their structure. |
| `disk.xz.01`, `disk.7z.002` and `disk.raw.ab` were published raw. | Such a name promises a part of a split file. |
| `.vhdfixed.xz`, lz4 after a skippable frame, a zip made from a pipe, and an archive with `initrd.img` were refused. | They are read. |
| A 393 kB qcow2 image mapped one cluster over 4 TiB, and a 5 MB VDI image one block over 1 TiB, with no bound. | The first is refused from its tables, and the second once it has written 2 GiB more than it could hold. |
| VHDX and VMDK images of 20 TiB, and a packed GPT of 512 TiB, were read before their size was judged. | They are refused at once. |

## Bombs

A nearly empty disk is zeros after some data. So only that gets 256 GiB. Other bytes get 2 GiB, plus what a partition table states, up to 256 GiB. Zeros before any data get 32 GiB,
so a wholly blank disk that is larger now needs `--size` or a checksum. The times are from four cores that other work shared.

| Input | Refused after |
|---|---|
| 900 GiB of a repeated pattern in zstd | 3 s |
| A sparse tar of 4 TiB | 3 s |
| The VDI image above | 6 to 12 s |
| 1 TiB of zeros in zstd | 44 s |
| 1 TiB of zeros in xz | over 60 s; it was stopped |

Projecting the final size from the ratio so far was weighed and dropped. It refuses an honest disk with a long hole before its data.

## What is left

- [X70](../bugs/X70-container-with-no-header-is-published.md) and [X71](../bugs/X71-bomb-of-zeros-takes-minutes.md).
- An empty VHDX image of 2 TiB was still being converted after 25 s. It is slow, and not refused.
- Zip files that use Deflate64, bzip2 or LZMA, and an OVA with a flat extent, are refused with a way round.
- `flushOverlapping` still calls `sync(2)` when a partition has no device node that can be opened. What it must flush is that partition's page cache, which belongs to no
  mounted file system, so `syncfs` cannot stand in. No test calls `sync(2)` through Go's `unix` package.

## The tests' time

Each small publish cleared 50 MB of windows, and wrote the store's 6 MiB reserve into the simulated disk. Windows are now made when they are needed, the tests of sources skip the reserve,
and the slowest subtests run in parallel.
The gain is not shown: under -race, on four cores that other work shared, the package still took over 170 s.
