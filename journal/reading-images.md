# Reading the right bytes

A name is bound for good, so a publish that reads the wrong bytes cannot be undone. Five ways to do that were reproduced at
de13a33: a backing file found by resolving `..` as text, an image that QEMU still had open, a mounted device, a raw disk with a
qcow2 header, and downloads that had failed.

## A qcow2 reader of our own

The first reader was go-qcow2reader, inside a wrapper that had grown as long as a reader. The library opens any backing file
that a header names, by a path that it cleans as text. It answers a backing file's end with zeros, and allocates what the header
asks for. Its extents are too coarse under a backing file, and with subclusters it reads a whole L2 table for each cluster.

| Option | Result |
|---|---|
| Keep the library, and hide the backing name from it | Would mend the path. Holes would still need our own walk of the tables, which is most of a reader |
| Run `qemu-img map` or `qemu-nbd` | Right by definition, but the static binary would need QEMU on every CI machine |
| **Map the tables ourselves** | One function serves both reading and finding holes |

A sparse 40 GiB image with subclusters went from 66 s to under 1 s, and so did an empty 1 TiB overlay.
`TestRandomChainsReadAsInQEMU` compares random chains of three layers with `qemu-img convert`.

## When a format is ambiguous

Requiring `--format` for every qcow2 file is the only complete answer, but it would break every existing pipeline. The first try
refused a file whose name disagreed with its content. That broke the documented rule that names do not matter, and Ubuntu's
qcow2 images end in `.img`. The evidence used instead is the reference count of the file's last cluster: QEMU's own files use it,
and an image that a guest wrote at the start of its disk does not. A real image whose last clusters were discarded looks like
the second, so a name that ends in `.qcow2` settles that case.

A hostile guest can forge the count. It then gains only what `--follow-backing` allows, and `--format raw` stops it.

## Writers

QEMU keeps a qcow2 file's tables in memory, so the file can look unchanged and read as zeros. `publish` takes the byte locks that
`qemu-img convert` takes, and opens a block device with `O_EXCL`, which a mount also needs.

A read lease (`F_SETLEASE`) would reveal every process that has the file open for writing. It was left out without a trial: it needs
the file's owner, and it would refuse a script that holds its finished temporary file open.

## Failed downloads

Requiring a partition table or file system would refuse blank data disks and generated test images. So only positive evidence
refuses a file. A guest's disk is whole sectors, and an error page almost never is. That is why `--format raw`, which a careful
pipeline always gives, still refuses a page or a gzip file of a ragged length.

Refusing all ragged text was too strict: the lab's own test publishes a repeated sentence. Only text under 68 KiB is refused now.

## Downloads

Reading a URL by ranges would let qcow2 be published in place, and raw on many connections. But `--sha256` needs the bytes in
order, and a server that ignores `Range` needs a second way anyhow. So there is one way: a stream that reconnects, saved to a
nameless file if it is qcow2. A resumed download must not join two versions of a file. `Range` is therefore used only under a strong
ETag or `--sha256`. Otherwise the start is read again and compared with a running hash, which also covers servers that ignore `Range`.
Go's client passes the first address to a redirect's target as `Referer`, signature included, so that header is removed.

### One rule for downloads

The paragraph above guarded only the joins between connections, and trusted any connection that ended cleanly. Three things ended
cleanly with wrong bytes: a proxy whose upstream died, our own stall timer (263 of 4,348 runs, because the server finished its
chunked reply on seeing the abort), and a file overwritten in place. So the end of a reply now proves nothing.

| Option | Result |
|---|---|
| Always require `--sha256` | Complete, but it breaks every pipeline that publishes from S3 without one |
| Always read twice | Doubles the time of a 30 GB download |
| **A stated length, and one more request after the last byte** | One byte if the tag is the same, and a second reading otherwise |

The second reading is the code that already compared a file's start, so it also accepts equal bytes from a mirror with another
ETag, which used to be refused. nginx makes its ETag from the time in seconds, so two writes in one second share it. A file under
2 s old is therefore waited for once, and if it is still young, its tag does not count. A link that expires during the download now
fails at the last request, unless there is a checksum.

`http.Client` quoted a redirect that it could not parse, signature included, and dropped the password on an absolute redirect. A
loop over `RoundTrip` is shorter than the three corrections. A `Content-Encoding` is refused and not decoded, because the length,
the ranges and perhaps the user's checksum would all describe the encoded bytes.

## Headers turned out to prove nothing

The trust in ETags and dates above was overturned: without `--sha256`, a file is now always read twice
([N52](bugs/N52-resumed-download-joins-two-images.md)). Local files are watched by their time of change, through mappings and behind
loop devices ([N54](bugs/N54-rewritten-file-with-same-date.md), [N55](bugs/N55-mapped-writer-unnoticed.md),
[N56](bugs/N56-loop-device-changes-unnoticed.md)).
