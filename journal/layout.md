# The tree's layers, and writing each thing once

`internal/` had 36 flat packages. Nothing in the tree showed which part may use which, and several names misled: `farm` was the
origins' API, `upload` a send queue, and three types were called `catalog`. Separately written packages had each grown their own
plumbing.

## The layers

757eecd groups the packages, and `.golangci.yml` refuses an import that points the wrong way.

| Layer | May import | Why |
|---|---|---|
| `platform` | Nothing | It knows nothing of images or farms |
| `image` | `platform` | Both daemons and `publish` need it |
| `disk` | `image`, `platform` | A guest's disk can be tested with no network |
| `swarm` | `image/piece`, `platform` | It cannot import the overlay, so it has no path to a guest's writes |
| `origin` | `swarm`, `image`, `platform` | It has no guests |
| `node` | `disk`, `swarm`, `image`, `platform`, and the origins' API and catalogue | It joins the disks to the swarm |

Within `swarm`, the packages that decide (`sched`, `sendqueue`, `grid`, `pace` and `wire`) may not import `net`, `os` or `sync`.
That is what lets the simulator run the real ones.

Two packages are not where the first plan had them. `store` was to go under `origin`, but `publish` writes to it and `profile` is
built on it, so `image` would have imported upwards. The NBD client was to go under `lab`, but `commit` reads a disk with it, so it
stays in `disk/nbd`.

## What was merged

| Was | Is | Note |
|---|---|---|
| 8 loops with a growing pause | `retry.Backoff` | Each keeps its first pause, its limit, its growth and its jitter |
| Trailing checksums in boot files, the cache's table, and the overlay's records, mark and checkpoint | `platform/checksum` | No stored byte changed; `test/formats` opens the released fixtures |
| 3 pools of buffers for one piece | `piece.NewBuffer` | Giving a buffer back now allocates one slice header |
| The lab's own ways to sleep until a context ends | `retry.Sleep` | |
| 14 polling loops in tests | `test/poll` | Each keeps its limit and its period |
| 17 test helpers that stop at an error | `test/must` | |
| `err` and `error` in logs | `err` | A failed command's last line already used it. The linter refuses `error` |

Libraries were weighed for the back-off and the polling, but not tried. A retry library owns the loop, and these loops differ in
when they stop, reset and log; one only notes a time and does not sleep. What they share is a few lines of arithmetic. Testify's
`Eventually` runs the condition on another goroutine, and several conditions here call `t.Fatal`.

## What stays apart

| What | Why |
|---|---|
| The JSON envelopes of `statefile` and of the store's records | One has a CRC-32 of the version and the body, and the other a SHA-256 of the body, under other keys. Both are released formats, so one reader would be two readers behind a switch |
| The scheduler's back-offs | They are computed from a count of failures, in a package that may not sleep |
| The pools of NBD buffers, of a link's batches and of an upload's shares | Their buffers hold many pieces or a guest's request, so they can be larger than any piece |
| A host's hints and its ledger | Both save in the background. A hint may be lost silently, while the ledger must try again and tell the origins |

A search for runs of six equal lines found about 110 pairs. Nearly all were lists of imports, tables or a test's set-up, and none was
product logic worth a shared function. The repeats above were each too short or too differently spelled for it, and were found by
searching for the idiom. `deadcode -test` found no dead function. It lists `powercut.Install`, which only the history check's
patched build calls.

## Files that people type

A config file, a key file, a trace and a layout were each saved again in 18 to 43 ways, such as with CRLF, a byte-order mark or
semicolons. None was misread. Traces and layouts are refused if they use semicolons, tabs or numbers such as `1.5E+03`, with the line
and the form that is wanted. Programs write these files, and a rounded offset would be a wrong one, so that stays. One message
misled: any bad count of blocks in a layout was also blamed on the limit of 1 TiB. It no longer is.
