# Testing buckets, and the sources that were refused

The subject is [S3](../../docs/s3.md) as of a456a358, and the fixes of N2609 and N2623 to N2627 in 3467604c. The server was SeaweedFS 4.18.

## What broke

| ID | What happened | Repair |
|---|---|---|
| N3580 | Only whole backups told whose a prefix is. If one rotten image had made every backup incomplete, an empty origin's backup was accepted, and would have had the others pruned. | An incomplete backup counts if none is whole. |
| N3581 | **A bad backup was called checked.** The check read only the pieces that an image needed, but the origin's next backups vouched for whole packs. A pack that was sent during a publish was so not read back for a week. With a flipped bit in it, the lag was 0 and the restore lost the image. | The check reads the rest of each pack too. One with any damage is `doubted`, and is never vouched for. |
| N3582 | Any store of the same farm became the last backup, also an old disk that came back or an old backup's folder. So did any store at all if the farm had no ID yet, as when only `publish --store` had filled it. `restore` then chose it, and pruning would have deleted the better ones. | A manifest has the farm's last change, which the store must have, by the rule for hosts' receipts. Without an ID, the store must know each image's name. |
| N3583 | A server that accepts and never answers held `backup` and `restore` for 7 minutes, where the manual said about one. | A call ends at its second stall. |
| N3584 | Messages took `&`, `#` and `12:00@` in a key for a secret, and named another key. | Only a query is hidden. |
| N3585 | The rule for sectors of 4 KiB also caught a hybrid ISO with such a GPT, which a guest can read as a CD. | An ISO passes. |

The test of pruning had itself replaced its store with a stranger, so it now gives the new store the old image's tombstone.

For N3581, two other repairs were weighed and not built. Hashing each new object whole would download it twice. Vouching only for packs
of which the check happened to read everything would download every pack with some garbage at each change.

## Plain http

`publish s3://` still needs a checksum over plain http, unless the server is on loopback. Promise 6 rests on the proofs, and a second download
proves nothing against someone who changes both. S3's signature covers only the request, and an object's stored checksum comes by the same way.
The message now gives the reason and the flag.

## What held

- From the manual: a lone origin was killed and emptied with a disk attached. Started empty with the same `--backup`, it left the bucket alone, also after
  `forget --lost-history` and a publish. After `restore`, the disk read right, the tags and a part were back, and the next backup sent 7.6 kB.
- A full `TMPDIR` and a full store exit 75, and the repeat works. The scratch folder is deleted.
- A prefix with a space, `+`, `%41`, `ü`, `&`, `?` and `#`.
- A missing log object fails the restore. The manual said that an origin can start on the rest, and now says to take the backup before.
- A disk with GPTs for both sizes of sector, or with a hybrid MBR, is not refused. A repeat of a disk that has only the larger needs the new flag, as the changelog says.
- `TestBuckets` passed three times of three on 2 busy cores with all subtests at once, with no network, another `HOME`, a umask of 077, stray `AWS_` variables and
  ports above 56000. SeaweedFS installs with an empty `HOME`, and is one static program.
- An `--early` image whose publisher was stopped was left out with a warning, and was in the backup that followed its upload.
- Beside 24 releases, each with `rm` and `gc`, the origin kept its backup and was killed 6 times, while 168 `backup` commands ran, each to be killed within 0.3 s.
  All 103 backups that resulted restored whole. So did a restore that was killed five times, with its tags and a revocation.
- Two origins and a witness shared one prefix through 15 releases, and one origin was emptied halfway. None of their 13 backups was refused or incomplete.

## A store of 4.4 GiB

Everything shared 4 busy cores, and all files were in memory. The origin's first backup took 26.6 s beside three small storms, and its memory peaked at 213 MB.
In each storm, 4 hosts read an image of 128 MiB. They took 1.22, 1.00 and 0.99 s without the backup, and 1.65, 1.54 and 1.37 s beside it, with no read over 2 s.
The restore took 5.5 s. A backup with nothing new took 5.1 and 5.2 s before these repairs, and 5.8 and 5.7 s after them. Other changes lay between those builds,
and the difference was not profiled.

## Not tried

Pruning under a wrong clock and beside a backup of over 12 hours was only read, and no fault was found. No snapshot of a real guest was backed up, only images with parts.
The disks for the rule on sectors were made-up headers, and none was booted. N2623 to N2627 were read, and have only their own scripts.
A backup that is killed before its scratch folder becomes a store leaves that small folder in `TMPDIR`.
