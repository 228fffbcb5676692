# Packed images and container disks

Distributions ship disks as `.qcow2.xz`, `.raw.zst` or `.img.gz`, and KubeVirt keeps them in registries. `publish` refused all of
these. The way round, `curl | xz -d | publish -`, lost the resuming and the proof of a download, could not check the published
checksum (which is the packed file's), and did not work for qcow2.

All figures here are from four cores of a **busy** 32-core machine. The disk is 2 GiB of ext4 with 600 MB of programs, headers and
documents. Differences under about 15% are noise.

## One rule: a reader ends cleanly only when it is proven

Each source is an `io.Reader` that returns a bare `io.EOF` only after all its checks have passed. They stack: download, digest,
decoder, tar, a second decoder. The name is bound after the end, so no source needs a step of its own in `Run`.

Decoders do not keep that rule by themselves. A file of two gzip, xz or zstd members that breaks off after the first looks whole to
the decoder, and `xz` sees any failure of its input as the end. So `unpack` notes the source's failure, and that outranks whatever
the decoder says. It also keeps exit code 75 for a network that fails in the middle of a file.

## The xz decoder

Decoding alone, one run each. `xz -T0` writes many blocks, which can be decoded in parallel. Plain `xz` 5.4 writes one.

| Decoder | 86 blocks | One block | Notes |
|---|---|---|---|
| ulikunitz/xz v0.5.18 | 42.5 s | Not run | The usual choice. One core |
| mikelolasagasti/xz v1.0.1 | 16.7 s | 17.5 s | One core |
| ulikunitz/xz v2.0.0-dev.4 | 6.8 s, 735 MB | 15.0 s | Unreleased. It allocates what a block's header states, with no limit |
| **The `xz` program, 5.4.1** | **2.7 s, 255 MB** | **11.8 s** | Parallel, with a memory limit and every filter |

Two faster forks of ulikunitz/xz (forkcloser and unxed) could not be fetched, so they were not tried. Linking liblzma was not tried
either: `go build` would need its headers, and a build with no C compiler would need a second decoder.

The program is 6 times as fast as the best released library on a file of many blocks. The price is that `.xz` needs `xz` on the
publishing machine. The package depends on it, and the error names it. [reading-images.md](reading-images.md) turned down QEMU for
the same reason, but that is a far larger thing to ask for. `XZ_OPT` is cleared, since `--single-stream` there would drop data.

## gzip and zstd

klauspost's gzip takes 2.4 s, the standard library's 3.8 s, `pigz -d` 7.7 s and `gzip -d` 11 to 13 s.

klauspost's zstd takes 1.8 to 2.3 s whatever its concurrency, and the `zstd` program 0.8 s. A profile puts 1.4 s in its stream loop,
apparently filling runs of zeros. DataDog's libzstd binding is already linked, but its reader returns `io.EOF` for a frame that is cut
short, which rules it out. The `zstd` program would lose its lead in the pipe: 2.4 to 2.8 s into `publish -`, against 2.8 s. On
20 GiB of nothing but zeros it would win, with 13 s against 19 s. That did not seem worth a second program.

## Beside curl and the tools

`bench/sources.sh`, from docker-registry on loopback into an empty store: the median and range of three runs, in seconds. Only
`publish` checks a SHA-256. Publishing the raw file itself takes 1.2 s.

| Source | `publish` | `curl` and the tool, output discarded | Those feeding `publish` |
|---|---|---|---|
| `.raw.xz`, many blocks | 6.2 (6.0-6.3) | 3.3 (3.2-3.4) | 5.2 (4.7-5.4) |
| `.raw.xz`, one block | 15.9 (15.7-16.6) | 12.7 (10.5-13.2) | 14.6 (13.0-16.7) |
| `.raw.gz`, beside `pigz` | 3.3 (2.8-4.2) | 15.0 (9.5-19.1) | 14.7 (13.6-18.0) |
| `.raw.zst` | 2.8 (2.6-3.3) | 1.0 (0.8-1.3) | 2.8 (2.4-2.9) |
| `.qcow2.xz` | 4.2 (3.9-4.4) | 2.3 (2.2-2.4) | 3.8 (3.7-4.0) |
| Container disk: qcow2 in a gzip layer | 3.1 (3.1-3.4) | 3.3 (2.7-3.4) | 4.0 (4.0-4.7) |

So gzip gains, zstd is level, and xz is 10 to 20% slower than a pipe made by hand. With xz, `publish` spends about 1 s more in the
kernel, and has 1.5 times as many context switches. Two tries did not change the time, and were dropped:

- Reading xz's pipe with no goroutine ahead of it took 5.8 to 6.0 s, against 5.7 to 6.4 s.
- Sleeping 100 µs after a short read, to let the pipe fill, saved 0.5 s of system time. It took 5.5 to 6.2 s, against 5.3 to 5.9 s.

## What is a bomb?

A limit on the ratio fails, because an honest 30 GB disk that is nearly empty packs as well as a bomb does. The index's own limit of
16 TiB would take hours to reach. But an honest disk says how large it is, in its partition table or file system. So the bound is
that size, plus 2 GiB, plus 100 times the packed bytes read. A bomb can forge a table, so its word counts only up to 256 GiB, and
`--size` replaces it. 20 GiB of zeros is refused in 2.4 s. A forged table still costs minutes.

A qcow2 header's size does not count, since that file lands on the scratch disk and normally holds only data. It is saved sparsely.

## When a packed file is ambiguous

xz takes zeros after a stream for padding. So a guest can make its whole raw disk a valid xz file, with any disk inside. Hence
`.raw` and `.img` files and block devices are never unpacked, `--format raw` unpacks only under a packed name, and a packed qcow2
image's backing file is never followed. Pipes are not unpacked: a writer that dies between two members would go unnoticed.

One gap is older than this. With `--format raw`, a packed file that has no packed name and happens to be whole sectors is published
as it is. Closing that would take away the only way to publish a disk that starts with such a header.

## The registry client

go-containerregistry and oras-go can both fetch layers, but `download` already resumes, times out stalls, obeys `Retry-After` and
keeps signed addresses out of errors. So only the login is a library's: oras-go's, which adds three modules and reads Docker's
config and helpers without docker/cli. Some of its errors quote a signed address, or the decoded password of a damaged entry, so
`repository.send` and `dockerCredential` reword them.

Layers are read from the top down, so the first visible file under `/disk` can be published while it arrives. The rest are read
afterwards, only to prove that there is no second file. For a tag with several architectures, refusing would be safest, but then
the usual multi-architecture disks could not be published by tag. It does what `docker pull` does, and refuses only if that leaves a choice.
