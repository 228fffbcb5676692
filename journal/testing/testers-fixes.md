# A second reading of the testers' fixes

The tester was a model that had written none of the fixes for N3210 to N3331. It read each for a way around it, or a harm that it does.

## Finds

**N3350, fixed: a way around N3230.** A builder's leftover counted as a background job only in the session of `publish`. But a builder leads its own
session under `setsid --wait`, and on a terminal if SIGHUP is ignored. Its quiet background job then passed for a daemon, and half an image got the name.
Both ways showed it on the real program, and neither does now that the builder's session counts too.

A wrapper that starts the build in yet another session, as `sudo` can, should still hide such a job. That was not tried.

The page on keys still described the links' own records, and linked to their deleted section.

## Can gc free a piece that is being copied or mended?

No way was found. The comments on the pins in `copyBatch` and `salvage` were out of date, since a writer now keeps out of gc's room by itself.
**But the pins must stay.** Without one, an index page can arrive between the guard's last round and a deletion, and the copy then counts on pieces that are about to go.
`TestWhatACopyFindsDuringACollectionStays` makes a copy at five steps of a collection. It passed 50 times with the pin, and lost pieces at the last step in 2 of 2 runs without.
It stands in for the replica's copier, so it would not notice if that lost its pin. The price is that each of gc's deletions waits for a batch of up to 500 MB.

## Only read

No fault was seen in the fixes of N3210 to N3213, N3232, N3260, N3261, N3280 to N3282, N3300, N3301, N3303, N3320 and N3331, in the request for donors, or in the
removal of the links' records. These remarks were not tried:

- The tally that a held-up `gc` leaves (N3211) has no end. If its client gives up, the next `gc` of that origin's run reports those bytes as its own.
- A clone that starts with its original's address and no route, and gets another address while it runs, keeps the ID. Promise 6 says to change the address first.
- With the records went a check that only an `Ask` follows a `Stripe`. Any other frame now carries that number along.

## Changed tests

The tests that those commits changed are as strict as before. The scenario `sweep-past-hung-disks` delivers after 3,853 ms in place of 3,403, which is its
transcript from before the scheduler's new rules. The host's test now demands a new host after a start with another lease, which is the rule that N3300 restored.
