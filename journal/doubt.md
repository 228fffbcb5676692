# Doubt: clones at one address, and origins that come back empty

[keeping-images.md](keeping-images.md) left two ways to a wrong result, and the promises listed them as limits. Nothing here was timed.

## A clone at its stopped original's address

The clone's statement replaced the original's, and `gc` freed the image under the original's VM. There were four ways in:

| Way | Fix |
|---|---|
| The original attached from memory while no origin answered, or the clone discarded a disk that both had | The ledger names its machine |
| An origin answered the attach, but the original's statement never reached its disk | A lookup saves the run's mark first |
| The clone restarted eight times where no origin heard it, so its trail no longer reached back to the fork | A trail is cut only once every origin has accepted it |
| The copy was made while the node ran, and the original died before it stated its attach | The ledger names its machine |

The last three follow one rule: only a folder that shows that it knows a statement may replace it.

**The first cannot be fixed by any protocol.** Take two histories. In one, a host stops, starts again, discards its disk and releases the
image, and `gc` must free it. In the other, the stopped host is copied, and the copy does the same. The origins get the same bytes, so they
free it there too. Only something that a copy does not take along can tell them apart.

| Option | Verdict |
|---|---|
| Each run is a host, and no run releases for another | Safe, but every restart would keep all images until someone runs `forget` |
| The same, only after a reboot | A power cut would leave 400 IDs to forget, so operators would learn to forget them blindly |
| No attach from memory until an origin has heard the run | It gives up booting with no origin, and does nothing for a discarded disk |
| State each attach to an origin before it returns | It adds two syncs and a round trip to every boot, and closes only the fourth way |
| The firmware's UUID | Only root can read it |
| The MAC address alone | Rejected before, since a container gets a new one at each start |
| **The kernel's boot ID, or else a MAC address** | A container keeps the first and a rebooted machine the second. A clone has neither |

systemd derives the address of a bridge or a bond from the machine ID, and libvirt keeps its bridge's in a file, so a clone has those too.
Only real cards count, unless there are none. The boot ID goes with the folder's device, for two containers on snapshots of one volume.
A wrong guess, as when a container's host reboots, only leaves an ID to forget.

What is left is a copy with the same disk, address and MAC address. It is still caught if an origin has heard from the original since the copy.

## An empty origin with no `--peers`

The first option below has since been taken: see [X8](bugs/X8-origin-without-peers-rebinds-name.md). The rest still guards an origin that
loses its `--peers` with its disk.

It took a `publish` that named only it, and bound a name that the farm had used. The other origin calls within a second, and so does every
host, so there were two gaps: the first second, and the time for which the other origin is down.

| Option | Verdict |
|---|---|
| Require `--peers`, or a command that founds a farm | Exact, but it breaks the documented start of an origin |
| Hosts pass on their `--origins` | Two origins that were never introduced are a working farm today, and would stop taking changes |
| Hosts pass on the names that they know | A host knows at most 256, and a node's key could block a name |
| Heed the hosts' count of removals in commands too | Done, since older hosts send only that. It says nothing in a farm that has removed nothing |
| **Hosts remember that the farm has had several origins, and an origin that knows no other waits 1.5 s to hear so** | One bit, which only grows |

The wait is at the binding of the name, so an upload runs during it. An origin that has been warned also refuses tags and `gc`, and marks its
names as lone. That covers a backup from before the origins met, which was another limit.

**What is left cannot be fixed.** An empty origin that no origin and no knowing host reaches has the same disk, flags and messages as the first
origin of a new farm, and that one must take a publish. A longer wait only moves the line. Once the origins meet, a reused name is removed or
disputed, and a host that knew the name refuses the new bytes meanwhile.

## The other limits

| Limit | Why it stays |
|---|---|
| One origin must keep the image and the hosts; the only origin with a name loses its disk | No copy is left. Hosts that remember the name refuse other bytes |
| `forget` | It is the operator's word that the data may go |
| `--keep-last` removes a name that a cut-off host attached | The origins cannot know, and the data stays. *(Overturned: see [X6](bugs/X6-keep-last-removes-cut-off-hosts-image.md).)* |
| `publish --store` on an origin that is cut off | It works with no origin running, so it can ask nobody. That origin marks the name as lone, but the other cannot know. *(Narrowed: see [X9](bugs/X9-empty-store-reuses-name.md).)* |

## Planted bugs

The simulation now has clones with a card of their own, clones that restart unheard, originals that never state their attach, and
commands to an emptied origin. 10,000 seeds pass. Seed 3362 failed first, outside the promises, and the judge now excuses exactly its case:
the only origin that had a VM's image was forgotten, and the same bytes were published anew, above the host's horizon.

Each bug was planted with `go test -overlay`, and run against 2,000 seeds.

| Planted bug | First seed reported | Other tests that fail |
|---|---|---|
| The machine is ignored | 15 | `TestOnlyTheSameMachineReleasesForAHost` |
| A trail is cut at each start | 571 | `TestACopyDoesNotOutgrowItsOriginalsWordByRestarting` |
| A lookup does not save the run | None | `TestAnAnsweredAttachOutlastsACopyFromBeforeItsRun` |
| Commands ignore witnesses | 15 | `TestAnOriginThatKnowsNoOtherDecidesNothingAgainstAWitness` |
| A warned origin has no doubt | 15 | The same, and `TestABackupThatListsNoOtherOriginIsNotSure` |
| Origins never say that they are several | 15 | |
