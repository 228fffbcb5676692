# X14: what monitoring misses

## Who found it

It was already known, from the manual, the journal and the git history.

## How it showed

Five ways: reads that wait for a paused node are not among those over 2 s; an origin does not count what an older host read before
its first report; a small loss of a warm share goes unnoticed; boots are forgotten if a node and an origin go down together; and
`verify` could print `checked 1 image: 2 damaged`.

## Cause

A paused node cannot time a request that lies in its socket. A report has only totals since the node's start. Warmth is a sample. An
origin keeps boots' figures in memory. `verify` counted only sound records of live images as checked.

## Fix

| Gap | Fix | Test |
|---|---|---|
| A paused node's reads | A disk's first read, if the node finds it within 0.2 s of waking, is charged with the pause | `TestAReadThatWaitedForAPausedNodeIsSlow` |
| An older host's reads | [X40](X40-workloads-changed-after-failures.md) | `TestAnOriginCountsTheReadsThatAnOlderHostHadNotReported` |
| A small loss of a share | The cache [follows each share exactly](N346-cache-deleted-during-warm.md). The sample stands in only until the host is calm after a restart or a new share | `TestTheLossOfOnePieceOfAShareIsNoticed` |
| Forgotten boots | `racks.json` has the VMs that are booting, and each disk's boot time | `TestBootsOutlastANodeAndAnOriginThatGoDownTogether` |
| `verify` | It counts every image that it reports | `TestVerifyCountsEveryImageThatItReports` |

The first is an estimate, and no exact figure exists: neither a Unix stream socket nor a virtqueue says when a request came. A read
that came late in the pause is charged with all of it, and those that queued behind the first are not charged. That part is open,
and a script showed both errors, until 0.7.0 [dropped the estimate](../unanswered-reads.md). The host is rightly `slow` either way.

The kernel gives no time of arrival either: on Linux 7.3, `SO_TIMESTAMPNS` and `SO_TIMESTAMPING` yield nothing on a Unix stream socket. The
former works with `SOCK_SEQPACKET`, which no hypervisor dials.

Charging every read that the node finds on waking would mend the second error and multiply the first. Only a second process on the
path of every request could time them, and it would stop with the node when a cgroup or a machine is frozen.

## Cost

One more reading of the clock for each read. `racks.json` is rewritten each second while any guest boots. After a restart or a new
share, a host walks the cached index of up to 16 displaced images once, while its guests are quiet.
