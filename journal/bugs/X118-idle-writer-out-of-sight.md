# X118: a half-written source is published if its writer is idle and out of sight

## Who found it

It was a limit that [proving-sources](../proving-sources.md) recorded.

## How it showed

A file with an idle writer was published through a writable loop device, from the lower layer of an overlayfs, and by a user who did not own it. So was a block device.

## Cause

`publish` only asked for a lease. The kernel grants none on a device or on another user's file, a writable loop device is itself a writer, and a lease on overlayfs ignores the layers.

## Fix

Where no lease settles it, `findWriter` looks for three other signs:

| Sign | Who can see it |
|---|---|
| A write lock on any byte | Every user and container |
| A writable descriptor or shared mapping in `/proc` | Root and the writer's user, within the PID namespace |
| A process with hidden descriptors that was given the file's absolute path, and started before its last write | Every user, within the PID namespace |

**One case is open, and only a checksum can close it:** an idle writer that gives none of these signs, on another machine or hidden from a publisher who gets no lease. Take two runs. In one, that writer
writes half and waits. In the other, it writes the same bytes, which are all, closes the file and waits. A close changes no byte, time or lock. So every read and every question gets the same answer
in both, and a rule that publishes the second publishes the first.

## Test

`TestAnIdleWriterIsFoundWhereNoLeaseShowsIt` and both `test/known/fixed/x118-*.sh` fail without the fix. One script also publishes the finished file as another user, in a container, and
beside a reader. `test/known/x118-*.sh` shows the open case.

N1143's script and `TestAPartitionThatIsWrittenThroughItsDiskIsRefused` now keep their writer out of sight, so that they still test the second reading.

## Cost

Nothing for a file that gets a lease, outside overlayfs. Other sources cost two searches of `/proc`. The third sign is a guess: it also refuses a file that another user's reader was given before the last write,
until that ends or `--sha256` is given. A search gives up after 20 s, which takes a process whose memory is stuck.

## Tried or weighed, and dropped

- Demanding a checksum wherever there is no lease would end plain publishing from NFS, from containers, and of root's files. Backing files have no checksum at all.
- Matching a relative name among the arguments would refuse every `disk.raw` on a busy build machine, since another user's working folder is hidden too.
- `execve` fails with ETXTBSY for a file that has a writer, but only if it is executable, which images are not.
- Writers of a whole NBD device are not counted, since its server holds it open in the same way.
