# X119: a repeated `tag --back` undid a newer release

The model that built `--back` [noted it](../labels.md). A plain `tag --back` made its move and exited 75. A new release took the tag, and the repeat rolled that back too.

Once the tag has moved on, nothing in the command tells a repeat from a new rollback.

| Option | Verdict |
|---|---|
| Require `--if` | It breaks every script that rolls back without it. |
| Refuse a plain `--back` on a tag that has ever had one | The same, from the second rollback on. |
| Remember the unfinished command on the operator's machine | A repeat often runs on another. |
| Have the command acknowledge its result in the log | Chosen. Until it has, a further plain `--back` that would move the tag exits 1, and gives the `--if` that means the newer release. |

A plain rollback now takes two entries. If the second is lost, the next rollback needs `--if` once.

Two cases remain a new rollback, since the farm has nothing to go by: a run after one that printed its result, and a run after one that never reached the log. The second exits 75, and says to add `--if`.

The tests are `test/system/names/repeated-back-spares-new-release.sh` and `TestDelayedRepeatedAndPromisedMovesHaveOneOrder`.
