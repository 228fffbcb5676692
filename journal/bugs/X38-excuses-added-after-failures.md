# X38: the judges gained excuses after failures

## Who found it

Known from the git history. A model that wrote none of the excuses judged them.

## Verdict

| Excuse | What was wrong | State |
|---|---|---|
| Seed 631 of the catalogue's simulation: a twin's VM that no origin has saved | The system: a VM loses its image | It stays, as [X1](X1-twin-of-a-host.md) and [X4](X4-lost-origin-knew-a-host.md) are **open**. It is `folder.promised`, and is still wider than the seed |
| Seed 11235: a removed name from an emptied origin with no `--peers` | The system | Gone with the fix of [X8](X8-origin-without-peers-rebinds-name.md) |
| Seed 3362: a VM whose image went with its only origin | The system, though one copy cannot outlive its disk | It stays, as [X5](X5-only-origin-with-a-name.md) is **open**. It is `sim.orphaned`, and needs the loss of the origin that bound the name |
| The history check: an origin whose new disk is full before it starts | The system: `rm` and `gc` cannot free anything | It stays. That is the part of [X33](X33-full-at-first-start.md) that is **open** |
| The history check: pieces of a commit that succeeded | The test: such pieces are public | It stays |

The history check never excused [X11](X11-killed-gc-spares-freed-image.md).

The last excuse has no time, so it would hide a piece that spread just before its commit succeeded. No upload can know that it will succeed,
so the same bug would spread the pieces of the commits that the check makes fail, and `TestAFailedCommitStaysOffQuietHosts` plants it.

## Tried

The check's origin was emptied, filled and started, to see whether X33's excuse could go. `rm`, `gc` and `tag` all failed for lack of
space. Their errors name both origins, so matching the origin would not narrow the excuse.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The verdicts stand. The first three excuses went with that simulation.
What is left of their bugs, X5 and X100, has scripts that are expected to fail, and so has X33, whose excuse stays.
