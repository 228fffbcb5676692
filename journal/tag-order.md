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

### On 0.5.0 itself

The model also fails on a checkout of 88dce62a, with the product unchanged. The test has only to stop sending what that release's commands and origins never sent:

    old=$(mktemp -d) test=internal/origin/catalog/order_test.go
    git archive 88dce62a | tar x -C $old
    git show 143249bb:$test | sed -e 's/, Warm: p.warm//; s/, Answers: true//; /b.Later =/d; /Answered:/d; /state.Format/d; s/seed, Format)/seed, 0)/' \
        -e 's/m.Due(p.image, p.warm)/cmp.Or(m.Pending(p.image), new(Pending)).Tags/; s/"errors"/"cmp"; &/' >$old/$test
    go test -C $old ./internal/origin/catalog -run HaveOneOrder

It stops at seed 0. With all seeds played, 976 of 1,000 break a rule, and some break several:

| Rule | Seeds |
|---|---|
| The tag follows the order of the log | 360 |
| `gc` spares an image that is still to get the tag | 236 |
| A repeat adds nothing to the history | 232 |
| `untag` finds a promised tag | 118 |
| A command that was held up undoes no later one | 82 |
| A repeated rollback undoes nothing more | 19 |

The same test breaks the same rules, seed for seed, on today's catalogue before its upgrade. So the second test, which CI runs, stands for 0.5.0.
