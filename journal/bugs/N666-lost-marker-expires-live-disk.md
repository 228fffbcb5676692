# N666: a restart deleted disks under their running guests

## Who found it

A model tester, who was given the fixes of disks to break.

## How it showed

Guests connected while the host had no inodes, which then came back. They wrote and flushed for longer than their `--ttl`. The node was
restarted, and at once deleted their disks as unused. So it did to a guest that only read, while the disk's folder took no change
at all. 352526e does the same.

## Cause

A client's marker that could not be made was only logged, and nothing tried again.

## Fix

- `attach` makes a spare file, which becomes the first client's marker by a rename. That takes no inode.
- A marker that cannot be made is tried again every second, and when the node stops.
- A process cannot write until its marker is there. It gets the host's error, as it would from the overlay's receipt.
- Meanwhile the marker lies in `/dev/shm`, which outlasts the node for exactly as long as a process can. So does a note that some
  client came and went.
- If the host restarts, those are gone with their processes, and so is the time of the last use. Each disk's time to live then starts
  again, unless the node had stopped with nothing owed.
- A container's own `/dev/shm` goes with it. So the node overwrites one byte of a file that it holds open when a marker is owed, which needs no
  room. If even that fails, the file system has, and must be mounted anew. A run that finds either sign, and another `/dev/shm`, presumes a reader
  of each disk that no job holds (`internal/node/refuge.go`).

What leaves neither sign is still open, as [N1130](N1130-container-forgets-reader-on-failed-folder.md).

## Test

`test/known/fixed/n666-*.sh`, `TestADiskInUseHasAMarkerOnAHostWithNoInodes`, `TestAMarkerThatCouldNotBeMadeIsMadeLater`,
`TestUseOfADiskWhoseFolderTakesNoChangeOutlastsTheNode`, `TestADiskThatMayHaveAnUnnotedReaderCanBeKeptButNotDeleted`,
`TestWhenARunsReadersMayBeLost`, `TestAKnownClientIsNotTakenForAPresumedReader` and `TestADisksTimeStartsAgainIfItsHostWentDownUnderTheNode`.

## Cost

Two inodes are taken at `attach` in place of the first connection, which makes two renames. An earlier release ignores both names.

After a power loss, an unused disk stays for up to one more `--ttl`, and the start saves the record of each disk that has one.
A start syncs one small file if the boot, `/dev/shm` or the mounting is new. Where a reader is presumed, the disk does not expire and
needs `detach --force`, though it can be kept, resumed and committed.

## Tried or weighed, and dropped

Refusing a guest that cannot be noted would keep it from reading on a sick host, which is how a kept disk is rescued. Starting the time
again after every kill would still lose the disk of a guest that stays idle. Presuming a reader after every kill in such a container would
stop `--ttl` on sound hosts. Noting it in the disk's record would draw on the node's half of
the reserve, which is [N660](N660-connecting-guests-spend-nodes-reserve.md).

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
