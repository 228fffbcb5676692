# X62: a snapshot from when an origin was alone answers alone (open in part)

## Who found it

The council's author named it, and [a tester](../testing/breaking-the-log.md) caused it on real processes.

## How it showed

A lone origin gained a peer, and a tag moved. It then started on a backup from before, with no `peers`, while the peer was down. A new host got the old image, with no warning.

## Cause

Nothing in the folder or the settings tells of the peer. The origin learns of it when the peer calls, or a host shows a receipt.

## What is fixed

An origin whose backup had *forgotten* the peer did not wait for it, even if `peers` listed it. It does now.

The case as it was found is fixed too, since that host named both origins. An origin says when its log has never had another member. A client that names a second origin then takes
its answer as unconfirmed, and so takes no tag. Two addresses of one origin still work, since both give that answer.

Commit 78ca814e went further, and doubted every origin that had started alone. That also covers a snapshot from after a retirement. But it stopped every tag when the last of a pair restarted while hosts still listed the
retired origin, which `TestAPairShrinksToOneAndGrowsAgain` forbids. That state is ordinary, since changing `origins` means restarting every node. So 26a9a692 took it out.

## Why no design closes the rest

Take two histories. In the first, an origin is alone, and restarts. In the second, it gains a member, a tag moves, and it is put back on a snapshot of its disk and settings from the moment of that restart, while the other member is down.
In both, a new host that names only this origin asks for the tag. Every machine that runs has the same disk and settings in both, and gets the same messages, so it gives the same answer. In the first history the answer
must be the tag, or no lone origin could ever restart. In the second that answer is stale.

Hosts never name witnesses, so this is also the case of a lone origin that has gained only those. With a forgotten member in both histories, it is the case of a host that still names that member.
A clock does not help, since a long stop looks the same. Only state that no snapshot includes can tell them apart, such as a counter in a TPM or a second member, and a lone origin is promised to need neither.

## Test

`x62-backup-from-lone-days-answers-alone.sh` shows the rest, and its host now names one origin. `TestAHostDoubtsAnOriginOnASnapshotFromItsLoneDays` and `TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer` cover what is fixed.
