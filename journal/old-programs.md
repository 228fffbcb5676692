# Which old programs are served

## The problem

0.6.0 kept fallbacks for programs of 0.4.0 and 0.5.0. Three of them took any HTTP 400 for an old release, and one then skipped the safety
check of `forget`. They had caused bugs of their own: N1621, N1780, N1781, N1785, N2241, N2273 and X138.

The rule is now that a farm can roll from the last release, that whatever any release stored opens, and that nothing else is kept.

## The first attempt, and N2740

10b2744e deleted 127 lines of fallbacks. It was drafted together with a new version of the control protocol, which would have refused 0.6.0
as well and so ended rolling upgrades. That half was left out. But **0.5.0 and 0.6.0 both speak version 3, with the same headers**, so
0.5.0 was still admitted, now without its safeguards (N2740; no release had this). Reading the deletions showed these ways to go wrong:

| Program of 0.5.0 | What could happen | Now (8ed43cd3) |
|---|---|---|
| A member | It takes a backup's log without the mark, and vouches for it. It ranks logs without their pardons. | It names no format, so no member serves or heeds it, whatever the log's format. `farm` names it. |
| `forget` | It asks no origin whether the member runs, and the origin no longer looked. | It lacks `checked`, and is refused. |
| `gc --keep-last` or `--older-than` | It removes the names of images that clients read. 0.6.0 allowed that too. | It gives no time, and is refused. |
| A plain `gc` | It lists no holds, so a paused reader loses its image. | It cannot be told from a `gc` that has found none. The origin adds its own holds to every sweep, which also covers one that is taken again after the roll. |
| An origin, under today's commands | It ignores the fields that it does not know, such as the tags that wait for `--warm`. | It does not count the farm's origins, so changes exit 75. |
| An origin, under today's `export` or standalone run | It has no holds, and the command read on without one. | They exit 75. That deleted three more fallbacks, which also took a witness's refusal for an old release. |
| An origin, beside today's `publish --store` | It answers no question, so a repeat skipped the check that its name still stands (N2234). | That exception is deleted, and the repeat exits 75. |
| A node | Nothing that 0.6.0 prevented, except that a boot's length on the page is no longer kept from going below zero. | It is served. |

A node of 0.5.0 could be told by its check-in, but not by its lookups. Refusing only the first would let it attach images while it hears of no
removals, which is worse than serving it. A `publish` or an `export` of 0.5.0 cannot be told either, and has the limits that it had under 0.6.0.

## What stays, and why

- The rules by which 0.5.0's log replays, the conversion of catalogues from before the log, and every reader of an old file. They open stored data.
- A staged publish still sends its tags in the older form. A log keeps 0.5.0's rules until every member has answered, and loses the newer form.
- Hosts still say that they give their ID, and waking members that they take a log's tail, since 0.6.0 goes by both.

## Options that lost

| Option | Why not |
|---|---|
| A new version of the protocol | 0.6.0 refuses any other version, in both directions. |
| A header with the release | 0.6.0 sends none, so it would tell nothing until the next release. |
| Refusing an old origin as soon as it has identified itself | An origin that has just woken beside witnesses alone also counts no origins, for a moment. The check waits for the meeting, which gives the log's format. |
| Moving a log to today's format without waiting for every member | A member of 0.6.0 could still pass that entry to one of 0.5.0. |

## The cost

A farm of 0.5.0 or 0.4.0 must now upgrade all of its members together, or go through 0.6.0. Guests keep running either way.
The refusals added 49 lines and deleted 20. They are a few comparisons in requests that change the farm, so they were not timed.

## Tests

`TestARollingUpgradeUnderGuests` rolls five farms from 7247799c, in different orders, under guests on sockets and in jobs. After each machine,
each host publishes and moves a tag with its own release's program, and the other boots it. `TestProgramsOlderThanTheLastReleaseAreRefused`
failed before the refusals: a tag, a publish, a `gc` and an export all passed against 0.5.0, and its witness kept its place.
`TestAnUpgradeThatSkipsReleases` has the changelog's steps from 0.5.0 and 0.4.0.

The fixtures of 0.6.0 are the first with stamps. A copy of a fixture is rightly taken for a copy, and its node turned the test away as a
client that is older than the copy. So the tests check that, and then renew the stamps.
