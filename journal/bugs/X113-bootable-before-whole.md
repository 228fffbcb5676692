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

The tests are `test/known/fixed/x113-bootable-on-damaged-piece.sh` and `TestRotOnEveryOriginSpendsNoName`.

## With `--early`

If that publisher dies, its unsent pieces are nowhere in the farm, so no origin can answer those reads. The flag asks for guests to start before they are sent. Nor can the name be freed:
a guest may have booted it, and a name stands for one digest for ever. So only removing the flag would close this. An early name does not wait for the rereading either, since its guests already depend on the command.

The same `publish` repairs both. `test/known/x113-dead-early-publisher-spends-name.sh` is expected to fail.
