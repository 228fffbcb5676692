# An image's parts

## The problem

A guest can start from saved memory in under a second, where its boot takes 17 to 21 s under emulation. A trial on 0.6.0 needed three
images for that: the disk, the memory and the devices' state. Each was padded to whole sectors, `gc` could take one and leave the others, and
nothing kept memory from starting on another disk.

## The design

Each file is cut and indexed as a disk is. A root page of version 2 lists the parts' names and sizes, and has one row for each file's tree.
[The format](../docs/formats/image.md#the-root-of-an-image-with-parts-version-2) has the bytes.

So an image is still one tree with one digest. The store, `gc`, `backup`, `verify`, the copier, the rereading, warming and placing all
walk that tree, and none of them was changed.

| Choice | Why | What was passed over |
|---|---|---|
| A record's size, and the root's span, are the disk's | Every user of a size means the disk. None can give a guest a disk that reaches into a part | The whole range as the size, which each of those users would have had to correct |
| Only the root lists the parts | A member of 0.6.0 drops a record's unknown fields when it stores that record | A copy in the record, which would have let `images` show the parts |
| Each file has its own tree | The disk is read as ever: from a pipe, as a change, or beside its builder. Any file may end inside a block | One padded stream, whose last piece of each file would hold bytes that are not the file's |
| Parts start at multiples of 256 GiB | They keep their offsets while the files grow, so a profile can be inherited. The digest depends on the files alone | Taking the parent's offsets, with which the digest would depend on the store |

A part moves if another is added before it in the order of names. None of the other choices was built or timed.

Two readers of an index take pieces over into a new image, and a disk may be larger than 256 GiB. So `Unchanged`, for a commit, and the
base of an overlay both stop at the disk's end. One test gives both a disk of 2 TiB, and fails without the commit's bound.
`TestABaseHasOnlyZerosBeyondItsDisk` fails without the base's.

## Programs of 0.6.0

They cannot parse the root, so they serve none of the image's bytes. Their `gc` refuses to start, their `verify` calls the image damaged, and
their `backup` fails. But a node reads no page when it attaches,
so its guest would have met the refusal as failing reads. A lookup therefore states the newest page that its program reads, and the origin
refuses an image with parts to one that states none. A host of 0.6.0 that attaches from memory, while no origin answers, still gets only
failing reads.

## What it costs

An image without parts has the pages and the digest that it had. `export` fetches the root once more, and an origin reads the root for each
lookup by a program of 0.6.0. An image with parts has one more level, so a host's first read takes one more round trip. The files are read one
after another. A file of only zeros leaves one page of a few bytes that no image uses, until `gc`. Nothing here was timed.

## Parts as files on a host

[shared-files](shared-files.md) has that design.
