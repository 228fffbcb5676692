# One order for a tag's moves

## The problem

0.5.0 had three kinds of move, and kept them apart. Real ones were in the tag's history. Promised ones were in a name's first binding, except under `--warm`. Repeats were either in the history or nowhere.
Testers, all models, found a bug at each seam: [N1523](bugs/N1523-gc-removes-warming-release.md), [N1580](bugs/N1580-promised-tag-never-moves.md), [N1581](bugs/N1581-delayed-command-undoes-repeat.md),
[X107](bugs/X107-repeated-tag-adds-a-move.md), [X120](bugs/X120-untag-misses-promised-tag.md) and [X125](bugs/X125-warm-and-its-tags.md).

## The design

`go doc ./internal/origin/catalog` has the rules. Every publish promises its tags in its first entry and moves them in its last. Each tag has a `Turn`, which says what is void, so the history needs only changes.

| Question | Options weighed | Choice |
|---|---|---|
| Where does a repeat leave its mark? | In a new move, which was X107. In the last move, which changes what `tags --json` shows. Beside the history. | Beside it. |
| Which wins: a dead publisher's promise, or a later repeat of an older publish? | Promise 6 speaks for the first, and promise 7 for the second. | The repeat, if it began after the promise. If they overlap either order is right, so the promise stands. |
| What does a repeated `--if` or `--back` do to a newer promise? | Voiding it undoes a newer release. Succeeding beside it lets a dead publisher undo that answer. | It exits 1, as it would once the tag had moved. |
| Who moves a dead `--warm` publisher's tags? | Nobody, which was X125. The origins at once, which starts jobs on cold hosts. The origins after warming. | After warming. |

## The cost

A pipe, a repeat or a commit with tags takes two entries where it took one. The catalogue has the new parts `turns` and `promises`. Until every member has run 0.6.0, the farm applies the old rules, with their bugs.

## The test

`TestDelayedRepeatedAndPromisedMovesHaveOneOrder` plays 1,000 seeds of 40 steps against a plain list of commands. It has publishes of every form, half of them killed, commands that are held up,
rollbacks whose answers are lost, and restarts. A second test plays the same seeds under the rules of 0.5.0, and wants each of the model's six rules broken.
