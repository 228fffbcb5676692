# Sources apart from publishing

## The problem

`image/publish` had about 9,000 lines and one type, `input`, that knew about web servers, tar archives, qcow2 tables, the publisher's notes and
the segments that are cut. Following a build and reading from S3 would each have changed it at the same time.

## The cut

A small program listed, with `go/types`, each name that would cross a proposed cut. Most of the crossings were in two places.

| Crossing | What became of it |
|---|---|
| The search for an earlier image looked into qcow2 chains, files' versions and their extents | `source` gives `Ancestors`, an opaque `Fingerprint`, and where an ancestor `DiffersFrom` one. `publish` knows only which fingerprint became which image. The notes' format is as it was |
| `--base` had the qcow2 reader open the destination | `Options.OpenBase` supplies the image as a disk, and the proof stays in `source` |

`publish` keeps about 2,000 lines. `source/remote` has HTTP and the registries' protocol, and is where S3 belongs.

## What was not split

Packages for disk formats and for archives were counted too, and not made. The formats' table readers use some 30 names of the rest, mostly `rawFile` and `layer`, and
the rest uses about 30 of theirs. Opening is recursive: an archive holds a descriptor that names extents, and a qcow2 file names a VHD. So nearly everything would
have been exported. `doc.go` has a map of the files instead.

The sources' tests still judge a source by what publishing makes of it, since many assert that a refusal leaves the name free and the store empty. A test inside
`source` cannot import `publish`, so an external test file hands it that one function.
