# Two histories of one log, and two releases

## The problem

A restore of every member gives the log a second history with the same identity, era, terms and indexes. [The council](council.md) chose between logs as Raft does, and so preferred
whichever had seen more restarts. Model testers lost confirmed changes in both directions: [N1540](bugs/N1540-disk-from-before-restore.md) and [X109](bugs/X109-newer-copy-is-overwritten.md).

## Options

| Option | Verdict |
|---|---|
| The pardon ends the era | It covers only restores that somebody has noticed. Not built. |
| Every start of the whole farm begins an era | The dead history still has the higher epoch, so it needs the next option too, and every power cut would be a founding. Not built. |
| Rank by pardons before Raft's order | Within one era a member that has applied the pardon can lack a later committed entry. Used only between eras. |
| A member with other changes stays out | A pair could then never commit the pardon that settles it. Used only for two lone copies, each of which can run alone. |
| Compare the users' changes | Chosen |

Each report has a *mark*, which is the member's receipt. A waking member that finds its log to be of another history than an awake member's asks for that log, however they rank.
If its own has every change of the other's, pardoned ones aside, it begins an era from its own. Otherwise it takes the other, and first sets its own aside if that has a change of its own.
A log that begins such an era takes over the other's [hosts](bugs/N1822-old-log-drops-hosts.md), and waits for no [forgotten member](bugs/N1820-old-disk-waits-for-forgotten-member.md).
The receipt of a log that is set aside stops the farm until the pardon, as a host's does.

A pardon's number is a time, and a mark has the time of its change. So a pardon covers only what came before it, and a store on which a restore was tried out cannot silently replace a farm
that has gone on. A wrong clock costs a second pardon, or leaves a loss that only the member's log tells of. It never deletes the log that was set aside.

## What the simulation found

`TestUpheavalsBreakNoPromise` has four kinds of upheaval, on 2, 3 and 5 members. These many of 24 seeds fail on 0.5.0's logic, and none of 80 on today's:

| Upheaval | Seeds |
|---|---|
| A moving address | 24 |
| Twin processes | 24 |
| A disk from before a restore | 16 |
| A newer copy | 7 |

They run one after another, and not during the storms' other faults. The storms now also fail if any member sets a log aside. Two first forms of the rule against twins were wrong. One put a lone origin of another era to sleep
234,027 times. In the other, a member that had been away remembered old runs, and put the running farm to sleep. The first rule against two seats left 6 storms of 400 stuck. It took two seats of one address, which a leader with a stale reply could give, for two members.

## Two releases

A member of 0.5.0 ignores new fields, so it would apply an entry differently. A stamp on each entry was tried first, but its snapshots drop new state too. So the state has one format.
Members raise it by an entry, once every member answers with the new release. Until then all apply 0.5.0's rules and write its files, so any may go back. Afterwards they refuse an older member.

A member of 0.5.0 also ignores the word that it has a rival. At first an upgraded one could therefore shun it for good after a quick restart, which the upgrade's test showed in about one run of six.
