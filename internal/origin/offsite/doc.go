// Package offsite keeps backups of a store in a bucket, and restores them. Package offline takes and checks the copy, as for a folder.
// docs/formats/bucket.md has the layout, and journal/backups-in-a-bucket.md the reasons.
//
// # Invariants
//
// There is no lock, and any number of backups may run or be killed at once.
//
//   - Every key ends in a random part, so no object is ever overwritten, or written again once it has been deleted.
//   - A backup exists once its manifest does. That is written last, after the check has read the objects back.
//   - A backup that begins after another has ended sorts after it, whatever the machines' clocks say.
//   - A store that lacks what the last backup has takes no backup, until the operator has accepted that loss.
//   - Only a pack in which a check has found every piece sound is spared the next checks.
//   - A backup relies only on the objects of one whole backup, and on objects that are no older than any whole backup that it saw.
//     That one is the last, or else its store's own, if all that follow are recent.
//   - Pruning spares all of those until a later whole backup is [MinKeep] old. A backup beside others gives up before then.
package offsite
