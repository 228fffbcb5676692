# The log's last fixes before 0.6.0

The tester was a model that had written none of them. It read the fixes of N1616, N1821, X138, X139, N2201 and N2220, and tried them on real processes.

## Finds

- [N2270](../bugs/N2270-waking-members-log-grows.md): the log of a member that cannot wake grows without limit.
- [N2271](../bugs/N2271-detachs-setting-forces-forget.md): a setting for `detach` forces `forget`.
- [N2272](../bugs/N2272-pair-loses-logs-in-first-second.md): N2201 also showed in a pair.
- [N2273](../bugs/N2273-empty-origin-confirms-older-tag.md): an empty origin confirms a tag from before the log.

## What held

Origins returned 12 times on their own, old or empty disks, half of these in a farm with an origin of 0.5.0. An emptied origin beside two of 0.4.0
refused a tag until both answered. `images --check` failed beside a paused or killed upload. A witness's folder refused a publish.

The record's load ran unchanged on 0d7a64ee for four minutes, with ten hosts and 51 faults. Its checker found no broken promise.

| Checked | Count |
|---|---|
| Reads, beside 33,701 writes | 117,133 |
| Operations on one shared tag, which were linearizable | 1,941 |
| Lookups of a pipeline's tag | 430 |
| Publishes left to the origins | 25 |
| Advertised pieces after a power loss | 5,630 |

## Verdicts

N2200 has no fix, since the survivor's disk is the same whether or not it missed a change. Its changed test keeps every check, and adds one.
The proof for the rest of N1544 holds as long as one origin of a pair must give tags alone.

## Leads

- Straight after the repeat of a killed `publish --early`, `images` lists it on no origin, and `images --check` can exit 75. That soon passes.
- An origin with a damaged log that first takes a lagging witness's log deletes its later tombstones. They return with the other origin.
- CI does not run `packaging/check-upgrade`.
