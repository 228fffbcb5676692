# Why the origin is larger than before the log

The [log](one-log.md) was meant to leave `internal/origin` smaller than the 12,838 lines of bd3661c. **That is missed.** It had 14,965 lines when the log's own work had landed (913fc194),
17,968 after the later features (61b59f51), and has 18,277 at ab5e57cb. All counts are of Go files that are not tests, with comments and blank lines:

    git grep -c '' COMMIT -- 'internal/origin/*.go' ':!*_test.go' | awk -F: '{sum += $3} END {print sum}'

| Package | bd3661c | With the log | With the later features |
|---|---|---|---|
| `catalog` | 4,142 | 2,807 | 3,475 |
| `council` | | 2,616 | 2,650 |
| The daemon | 2,866 | 3,361 | 4,277 |
| `originapi` | 3,449 | 3,631 | 4,130 |
| `dashboard` | 1,797 | 1,798 | 2,219 |
| `roster` | 452 | 457 | 660 |
| `beside` | | 163 | 345 |
| `pieceserver` | 132 | 132 | 212 |

## The log: 2,127 more

| | Lines |
|---|---|
| What it replaced: 27 files for the merge, disputes, notices, contacts, ranks, witnessing by hosts and unfinished commits | -3,764 |
| The council: waking, founding, finding addresses, seats, saving off the loop, and saying what is wrong | +2,616 |
| 21 new files for the state machine, the trash, receipts, and the glue to the store and the commands | +2,826 |
| Growth of the files that stayed, among them the conversion of older stores | +449 |

Some logic only moved from a deleted file to a new one, so the first and third rows are both too large. About 40 lines in this period were for other work. The estimate had been 1,900 new lines against 3,400 deleted.
It came from a prototype of the Raft loop, and left out founding and all that an operator sees.

## Later features: 3,003 more

These are the sums of their commits.

| | Lines |
|---|---|
| The fleet: `hosts`, draining from afar, hosts that leave, and the roster's differences | +1,065 |
| Revocation and expiring keys | +548 |
| Stages: bootable, and then safe | +400 |
| The live page | +292 |
| Booting what a host has heard of | +230 |
| Labels, `inspect`, `--back` and `--if` | +217 |
| Backups | +199 |
| Sites, weights, live profiles, and serving a storm | +177 |
| `--wait` | +99 |
| Repairs of the log | +54 |
| `publish --early` | -278 |

The last row is no saving. It added 392 lines, and 670 lines of the upload's client moved to `internal/upload`.

## The attempt to shrink it

I read all of it but the page and the piece server, and looked for mechanisms to remove. `deadcode` found nothing here, and a search for copied blocks found only lists of imports and constants.
These merges saved about 70 lines:

- The loops that sorted the origins' replies from their failures, and those that called several parties at once, are now `askAny`, `askInTurn` and `AtOnce`.
- Short calls get their time limit in one place, and long replies are read in one.
- The origins' word on storms is merged with the rest of their views.
- What the other members say of themselves is one record, where it was three.

Fixes of [X62](bugs/X62-backup-from-lone-days-answers-alone.md) and [X90](bugs/X90-shared-host-name-drains-one.md) added more than that, and so did the package comments and the speed work of the same time. The larger cuts would each lose something:

| Could go | About | What would be lost |
|---|---|---|
| Converting older stores | 330 | Stores of every release must open. |
| A host's trail and machine checks | 200 | A copied host keeps its disks for longer than the trash's week. |
| Confirming a tag by an origin of 0.4.0, the only code for an older program | 55 | Jobs start by tag during an upgrade. |
| Refetching a damaged piece at once, which the census also does | 35 | The repair would wait for a walk of every image. |
| Any of the council's seven rules that tests can switch off | | A test of safety fails without each. |

Together they are an eighth of the gap. `originapi` is mostly a client that nodes and commands use, and the council knows nothing of origins. Moving those two would meet the target and change nothing, so they stay.
