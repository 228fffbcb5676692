# N1788: a restore forgets a new host's disk

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

0.5.0 has it too. A farm is restored from a backup that is older than a host, which is off, and no other host shows the loss. That host's image is published again, and later removed.
`gc` frees it at once, and not after 7 days. The host then refuses the disk until the same bytes are published.

It is fixed for copies that `backup` has made. Those are [marked](X103-every-copy-rolled-back.md), so `gc` fails until `forget --lost-history`, which gives the grace.
`test/known/fixed/n1788-*.sh` shows that, and failed without the mark.

It is open for snapshots and `cp`. That farm has the same files and hears the same calls as one that was only restarted. So the only fix is to give every removed image the grace after any restart, even one from before its publish.
That was built, by having `lastDoubt` count every waking of a member, and the script passed. But a new farm of two, and one whose witness had restarted, then freed nothing for a week.
Four tests failed, among them `TestWhichRestartsKeepAnImageInTheTrash`, and it was dropped. A narrower form, which counts only a restart of every member, was not built.
It would still keep a lone origin that restarts weekly from freeing any image promptly. `forget --lost-history` after the restore gives the grace.

`test/known/n1788-*.sh` shows it, and is expected to fail.
