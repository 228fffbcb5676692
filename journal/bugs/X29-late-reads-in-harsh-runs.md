# X29: six late reads in two harsh runs of the history check (not confirmed as fixed)

## Who found it

The history check, with `-harsh -seed 31`, before this round.

## How it showed

Six reads took 2.05 to 2.39 s, each with one origin down, old or recovering, and one host cut or crawling ([third-check.md](../third-check.md)).

## Cause

The harsh run was not repeated. `test/known/x29-*.sh` has its two faults on real processes, and traces of its late reads showed this:

- Any late read cut a suspect's probation to 100 ms. So the crawling machines were trusted again every second or two, and each time took pieces.
- Those pieces held the guest's room, as in [N210](N210-one-slower-link-delays-its-rack.md).
- The queue on the host's own full link counted as the sound origin's, and put off the second request by eight times as much.

## Fix

A probation is cut short only if the origins cannot serve. A host whose link is reserved puts 100 ms of each wait down to that link.

## State

Narrowed, and open. With host links of 11 MB/s, two runs had no late read of 3,780, and a worst of 1.54 and 1.90 s. Just before this
fix it was 9 late and 2.32 s. At the rule's own 5 MB/s, which the script now has, 29 of 1,790 reads were late, up to 2.43 s.
A piece can meet the crawling host and then the crawling origin, and each takes about 0.7 s to suspect.

The harsh run is `go test ./test/history -v -timeout 30m -harsh -seed 31`.

## Tests

The scenarios `late-read-does-not-pardon` and `own-queue-is-no-excuse`.

## Cost

A host that has relapsed often may be passed over for up to 10 s after it has recovered.

## What was tried

| Design | Result at 5 MB/s |
|---|---|
| A relapsed origin's lag is the age of its oldest request | 42 and 9 late, against 14 and 32 |
| 200 ms are put down to the host's link | No gain that two runs could show, and a simulated read took 2.01 s with no fault |
