# What the fixes cost together, and what nobody has checked

## Storms

The outside referee's storms, with `--settle 10s`, on a 32-core VM that ran nothing else. The builds took turns, and every timed run
is listed, as the slowest boot in seconds. No run had a wrong byte, or a failed or late read.

| Storm | Build | 352526e | That build |
|---|---|---|---|
| `same` | 2217f6d | 13.02, 9.40, 9.37 | 11.21, 9.31, 9.12 |
| `warm` | 2217f6d | 7.00, 6.32, 6.80 | 6.62, 6.54, 6.45 |
| `same` | 3e63f9d | 9.99, 9.71, 9.54 | 10.01, 9.95, 9.11 |
| `private` | f751f11 | 13.37, 12.38, 12.74 | 12.95, 12.84, 12.81 |
| `warm` | f751f11 | 6.84, 6.76, 6.75 | 6.62, 6.33, 6.61 |
| Its publish | f751f11 | 3.76, 3.76, 3.66 | 3.91, 3.94, 4.17 |

In `same`, the origins used 3.0, 3.0 and 2.7 CPU-s at 3e63f9d, against 2.5, 2.5 and 2.4. `bench/publish.sh` and `bench/flushes.sh` were
last run at 51d26d6, so N453's readings on overlayfs and the later changes to writes are not timed.

## Fixes that no second tester has attacked

- Origins: X15, X4, N404 and N440 to N454.
- Hosts: N330, N311, N346, X14, X24, X40, N478 and N499. Their finder ran the scripts of N460 to N477 again, and no more.
- The swarm: `link/uplink.go`, `sched/intake.go` and N401. The core's tester had about ten minutes with the first two.
- Disks: N426, N428 and N540, which a second model only read.

Changed tests that still need a second reader: `TestANodeWithAWrongKeySaysSo` (75 for 1), `packaging/alerts_test.yml`, the reversed
scenario `full-link-relays-for-a-doubted-origin` and the scenarios' stage, `TestTroubleOutlastsTheOrigin`, and the catalogue's
simulation, whose operator now forgets the row for unknown hosts.

## What fixes have left, with no script yet

| Bug | What is left |
|---|---|
| N427 | A gap on file systems with blocks over 4 KiB. |
| N453 | On a volatile overlay, a mapped write that is undone before the publish ends. |
| N420, N424 | Crowded hosts peak at up to 138 MiB under a budget of 128. 200 busy disks there take 30 to 50% longer. |

For N425, a reserve of 8 MB in extended attributes passed its script three times, but before N428's fix. It was not kept.

## Checks that are still owed

The history check with `-harsh -seed 31`, a soak of ten minutes, the whole suite on two cores, and an independent check of a record of
clients' requests on the last build. The last such check was of 2217f6d, in [the core's report](core.md).

## Other leads

- Four of eight backups of `vms/` that were taken under a running guest were refused on restore.
- `tag` may accept an image whose record is there and whose pieces are not.
- One host that does not answer ARP might count toward an origin's card queue in `uplink.go`.
