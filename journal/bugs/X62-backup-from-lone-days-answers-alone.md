# X62: a snapshot from when an origin was alone answers alone (open)

## Who found it

The council's author named it, and [a tester](../testing/breaking-the-log.md) caused it on real processes.

## How it showed

A lone origin gained a peer, and a tag moved. It then started on a backup from before, with no `peers`, while the peer was down. A new host got the old image, with no warning.

## Cause

Nothing in the folder or the settings tells of the peer. The origin learns of it when the peer calls, or a host shows a receipt.

## Why it stays open

The origin sees what a true lone origin sees, and that must answer. A host that lists the peer could refuse, but so it would after every retirement, until it restarts.

One form is fixed: an origin whose backup had *forgotten* the peer did not wait for it, even if `peers` listed it.

## Test

`x62-backup-from-lone-days-answers-alone.sh`, and `TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer` for the form that is fixed.
