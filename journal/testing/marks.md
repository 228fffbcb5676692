# The marks of backups and of emptied majorities

The tester was a model. It had under half an hour, on a crowded machine, and had written none of this code. All finds are from the simulator or the virtual clock.

## Finds

| ID | What happened | Outcome |
|---|---|---|
| [N2950](../bugs/N2950-revocation-confirmed-before-log-is-saved.md) | A revocation was confirmed while an earlier copy of the store could still pass for the original | Fixed |
| [N2951](../bugs/N2951-awake-member-misses-backups-mark.md) | A stale member that heard only part of a restored majority confirmed reads | Fixed |
| [N2952](../bugs/N2952-lost-majority-with-uncommitted-vote.md) | An emptied majority went unnoticed if the log that was left had its last vote uncommitted | Fixed |
| N2953 | It goes unnoticed if that log has only been founded | A stated limit |

The first two are the gaps that [the last report](emptied-majority.md) had only read.

## What held

- **No ordinary farm asked for the operator.** `TestNoOrdinaryFarmTakesItselfForEmptied` has new and growing farms of two to five members, with slow disks, late packets and ten crashes at the start.
  Each member is then emptied in turn, while some member crashes. 300 seeds held before these fixes. 300 held after them, with copies mixed in among the empty disks. The test keeps 48.
- An emptied majority's mark reached a member that could call only part of that majority, in all 24 seeds, before these fixes too.
- **N2890, by reading only.** The stamp is made again only for a log that comes from the member's memory, so it cannot make a copy pass.
- The changed tests of N2802 are as strict as before, or stricter. Each adds the refusal and its cure ahead of its old checks, and the script that was a stated limit now forbids the old tag.

## Seen, and left as it is

If every member is restored and has woken, and a majority then return on their own stores with no later change, the farm mostly still asks for the operator: 90 of 100 seeds, of two and three members,
before these fixes. That is the safe side.

## Not tried

- A farm in which some members run 0.6.0. By reading, such a member never reports that it is emptied, so it can hide a loss but cannot cause a needless refusal. It takes no mark from a request.
- A store that is moved away under its running origin. By reading, the old and the new folder then have one ID.
