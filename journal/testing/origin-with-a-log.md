# Testing the origin with a log

The catalogue had just become a state machine behind a log, with one smoke test. The origin's Go tests were ported to it, and tests were added for witnesses,
the trash, receipts, unknown outcomes, proposals, founding and forced forgets. They run real origins over loopback, on disks in memory that can lose power,
fail, fill or hang. Each fault below has a test that fails without its fix.

## Faults found and fixed

| Fault | How it showed | Cause and fix |
|---|---|---|
| After `forget --force` on a survivor that had restarted, every command asked for an origin that did not exist | Three tests of shrinking a pair | A lone origin has no address. Its row under the old one had an earlier run, so nothing linked the two. `forget` now drops that row too. |
| One damaged byte in `catalog.json` made a sound store "of another farm" for good | The operator's day, whose damage picks files at random | Tombstones with no farm ID were read as a farm from before IDs. That now holds only in a folder with no log. |
| A forgotten host came back, and held its images again | The operator's day, in one run of three | The other origin reported the host's departure after the `forget`. Each origin now reports before it says that a host is down. |
| After a power cut, a name whose publish had succeeded did not boot while a member stayed away | A chance failure on two cores | A member applies an entry before its own disk has it, or has that it is committed. The store's record now vouches for the name, unconfirmed. |
| A new host took the removals of a store from before a rebuild, and then refused those names in the real farm | Reading the code | A member that has yet to wake sent its trash, but not its farm. It now sends neither. |
| `images` was silent about an origin of another farm | A ported test | The list did not compare the farms' IDs. |
| An idle origin listed and sorted every removed name twice a second | A ported test | It now compares them only after a change, and in `gc` and `images --check`. |

## Wrong guesses

- The first fix for the removals sent the farm's ID along with them. A new host that met the stale store first then joined that farm, and could not leave: a host
  moves only to a farm with a majority, which a pair with one stale member lacks. It failed in two runs of three on two cores, and in none on seven.
- The first fix for the power cut looked for the binding among the pending entries. With a witness, the entry need not be on that disk at all.
- The first test of the forgotten host passed without the fix, since a command makes every origin report, and that usually comes first. It now holds one report back.
- A pair whose disk hangs was expected to refuse a move for certain. An origin that is stuck in a write can give no verdict, so "unknown" is right there.

## Found and left

- A backup of a lone origin from while its peer was forgotten does not wait for that peer, although `--peers` lists it. If the peer has returned since and is off now,
  only a host's receipt shows that the backup is old. The release before the log waited.
- A store that `publish --store` has filled, and that has no log yet, gives its own names unconfirmed while its peers are off. A new farm's seeded copies need that to boot
  before both have started. If such a store is put in place of an emptied one, with a used name, a host that has met no farm gets the wrong bytes until a peer answers.

## Speed

Most tests wait for an origin's timers, such as the 1.5 s in which hosts return and the 4 s after which there is no majority. So the package runs three tests for each core, and at least eight.
