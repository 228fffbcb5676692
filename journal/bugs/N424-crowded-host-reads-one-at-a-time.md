# N424: on a crowded host, a guest's reads reached the origin one at a time

## Who found it

A model tester, who was given the fix of [X25](X25-stalled-clients-hold-up-large-requests.md) to break.

## How it showed

With 64 connected disks under `--memory 128MiB`, a few stalled clients and an origin 120 ms away, 16 reads of 256 KiB took over 2 s.
352526e took 2.05 s, and X25's fix 2.6 to 2.8. They now take 0.4.

## Cause

A read was fetched only once it had a buffer. With the host's pools held, the guest had one small buffer, and paid a round trip for each part.

## Fix

A read that lacks memory only because the host is crowded has its pieces fetched with no buffer, and NBD's reader goes on to the next
requests. A fetch never waits for a client, so a stalled one holds up none.

A host fetches ahead at most a sixteenth of its budget at once. While other guests' reads that wait for the network have taken
that, the rest still go in turn.

## Test

`TestACrowdedHostFetchesAGuestsReadsTogether`, on both front ends, fails without the fix. `TestAFetchLeavesOutWhatTheGuestHasWrittenAtEitherEnd`.

## Cost

One more goroutine for each NBD connection. On a crowded host a piece may be read from the cache twice, or fetched twice if the cache cannot
keep it. 200 busy disks under `--memory 128MiB` took about a fifth longer than with X25's fix alone, and peaked at 118 to 138 MiB in place of 117 to 127.

## What was tried or weighed

- Fetching ahead four times as much took those 200 disks to 140 MiB, and made them slower still.
- Dividing the budget only among busy disks fails once enough are busy, and a stalled client would keep what it had been lent.
