# X62: a snapshot from when an origin was alone answers alone

0.7.0 closes what this entry leaves open, as far as any program can see it: see [copied-logs](../copied-logs.md).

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
On a second look the test is right, and that fix was wrong. The runbook lets a host name a retired origin, and the argument below shows that this looks the same as the snapshot.

The other members did not even have to be down. They call once a second, as hosts do, and the origin gave tags from its first moment. A lone origin now gives no tag in its first 1.5 s, as it already made no change then.
So a member or a host with a receipt that is running and can reach it is normally heard first. That is a wait and no proof: a caller whose dial hangs, as when the origin's machine was off, can take some seconds longer.
Names do not wait.

A copy that `backup` has made is [marked](X103-every-copy-rolled-back.md), so an origin on it gives no tag until a peer has brought the later log, or the operator has accepted the loss.
`fixed/x62-lone-backup-answers-alone.sh` shows that, and failed without the mark. The rest of this file is about snapshots and `cp`.

## How the rest is loud

- At each start alone with tags, the origin warns that nothing confirms them, and names its last move and the cure. It cannot know whether it is on a snapshot, so every lone origin logs this line.
- When a host shows a later receipt, the origin refuses tags and changes.
- When another member brings a later log, the origin logs an error that names each tag which it has given alone. `farm` and the live page show that as its problem for a minute.

The job that gets the old image is not told, since the same warning would go to every job of every lone origin.

## Why no design closes the rest

Take two histories. In the first, an origin is alone, and restarts. In the second, it gains a member, a tag moves, and it is put back on a snapshot of its disk and settings from the moment of that restart, while the other member is down.
In both, a new host that names only this origin asks for the tag. Every machine that runs has the same disk and settings in both, and gets the same messages, so it gives the same answer. In the first history the answer
must be the tag, or no lone origin could ever restart. In the second that answer is stale.

Hosts never name witnesses, so this is also the case of a lone origin that has gained only those. With a forgotten member in both histories, it is the case of a host that still names that member.
A clock does not help, since a long stop looks the same. Only state that no snapshot includes can tell them apart, such as a counter in a TPM or a second member, and a lone origin is promised to need neither.

## Is it one of the cases that the log's design lists as impossible?

No. That list has "every copy of an entry is rolled back", and here a copy survives on a member that is down. The design even claims this case, since only one member has lost state. It overlooked that a snapshot
also rolls back the list of members and `peers`. But no running machine can tell this case from the listed one, in which the other member's disk is destroyed. So it is a further impossible case, by the argument above, with the same alarm.

## Test

`x62-backup-from-lone-days-answers-alone.sh` shows the rest, and its host now names one origin. `TestAHostDoubtsAnOriginOnASnapshotFromItsLoneDays`,
`TestAnOriginOnASnapshotFromItsLoneDaysWaitsForCallsAndThenOwnsUp` and `TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer` cover what is fixed.
