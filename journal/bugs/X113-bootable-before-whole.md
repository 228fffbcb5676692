# X113: a name was spent before its pieces were known to be whole

**Fixed, except under `--early`.** The manual admitted it, and a model that checked the promises wrote the scripts.

## Without `--early`

A piece had rotted on every origin. A publish that reused it said `bootable`, and died. Its reads then failed, and its name was spent.

The name was bound before any origin had read the reused pieces. It now waits until the first has, from which the others can mend theirs. If none has a sound copy, the publish reads its source again, and has bound nothing.
Waiting for every origin would have put the slowest disk into each boot's wait.

This gives up most of [what the two stages gained](../bootable-then-safe.md). These are seconds from `bench/changes.sh 4GB 160 overlay`, in turns, on 4 cores of a busy machine with both origins on one disk:

| Build | Bootable | Safe |
|---|---|---|
| 0.5.0 | 2.02, 1.98, 1.81 | 5.41, 7.16, 6.48 |
| With the fix | 5.65, 4.59, 3.97 | 5.99, 4.84, 4.25 |

Having each origin read a different share first would divide the wait by their number. That is untried.

The tests are `test/system/publish/damaged-piece-is-not-bootable.sh` and `TestRotOnEveryOriginSpendsNoName`.

## With `--early`

No fix exists while the flag does. It asks for guests to start while some piece is only on the publisher's machine.

- **The reads.** Let that machine die then. The farm has only the piece's hash, from which no bytes follow. So a read of it can only wait or fail. Sending every piece first is the publish without the flag.
- **The name.** A host may have resolved it, and may then boot it from memory while it is cut off. If the name got other bytes, two hosts would give two disks under one name, against promise 6.
  That does not hold for a name which nobody has resolved. To free one, the log would have to record the first look-up before it is answered, and the digest that `bootable` printed would have to be taken back.

The proof does not cover reused pieces. An overlay cannot send those of its base, so its name could be bound to an image that no repeat completes. An early publish that reads only the change now waits until every
origin has read its base. That [costs half a second for 4 GB](../release-0.6.0.md#after-the-later-fixes) on a warm origin of 32 cores. `test/system/publish/early-on-damaged-piece-is-not-bootable.sh` failed without the fix.

An early publish that reads its whole source took the origins' word for the pieces that they held. If one had rotted on all of them and the publisher died, reads of it failed
even though the upload had ended. The origins now read each piece as the publisher asks for it, and it sends those that are damaged like new ones. So what remains is only the upload that has not ended.
The reading is now before `bootable`, and overlaps the hashing. Its cost was not measured apart; the table above has that of the same reading without `--early`.

`TestAnEarlyUploadBringsWhatHasRottedOnEveryOrigin` failed without the fix. `TestFaultsBetweenBootableAndSafe` and `TestRotOnEveryOriginKeepsAnImageFromBeingSafe` reached their rotten state through this gap.
They keep every check, and now get there with a publisher that asks as that of 0.5.0 does, which origins must still withstand.

The same `publish` repairs it. `test/system/publish/dead-early-publisher-spends-no-name.sh` is expected to fail.
