# One authority for names

A name used to have two homes, the store's files and the catalogue, and they were written apart. Most of the ways to lose or change
a name lay between them. [The format](../docs/formats/catalog.md) has today's rules, and each bug's file in `bugs/` has
its own story.

| Question | Choice | Why not otherwise |
|---|---|---|
| What makes a change? | The one write of `catalog.json` | Two files can disagree after any failure |
| What are tombstones for? | They follow the catalogue, and restore removals if it is lost | `gc` and `verify` work on a store alone |
| What is a record for? | It says that the image is held, and proposes a name that the catalogue lacks | `publish --store` must work with no origin, and only the origin writes the catalogue |
| How is an image ordered that was numbered apart? | It has an earliest and a latest place, and `--keep-last` needs certainty | No clock is trusted, and either single guess removes the newest image in some history |
| How does a removal survive a crash? | A notice on every origin comes first | A removal cannot be undone |
| How does a commit fail? | It is unfinished until one last change | A withdrawal needs the origin that failed |

A tag's move has no notice. One that fails on one origin, followed by another move on the other alone, leaves the tag disputed until
it is moved again. Letting the later move win in silence would give an older image to guests when a forgotten origin or a backup
returns.

## The simulation

It gained `publish --store`, writes of the catalogue that fail at each step, backups that are torn across an `rm`, faults during an
`rm`, commits that break off, and the roll call. With stand-ins for the calls that 352526e lacks, that release failed 650 of 2,000
seeds:

| Violation | Seeds |
|---|---|
| A commit that had not succeeded was offered | 538 |
| A name was removed, though every `rm` of it was refused | 51 |
| `publish --store` took a tag's word | 30 |
| The store took a removed image for live | 28 |
| `--keep-last` removed the newest image | 3 |

It found two faults in the new ranking, both ties that a clock broke. Model testers found four more in these changes with real
processes: N251, N254, N255 and N256.

Seed 11818 failed in a run of 12,000, at 622e944, and was left. A name was bound on both sides of a partition, and the first side's
origin was forgotten, which promise 7 excuses. A host that had attached the first image then took a new ID as a copy, which empties
its list of known names, and so accepted the second. The judge demands more than the promise there.
