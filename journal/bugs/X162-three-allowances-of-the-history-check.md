# X162: the history check gained three allowances after failures

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

The test was wrong each time, and the changes stay.

| Change | Why the new rule is as strict |
|---|---|
| A publish that ends with its tag elsewhere may have moved it meanwhile (88af7cb1) | Promise 7 moves the tag when the image is safe, whoever makes it so. The move must fall within the publish, and another must replace it before that ends. Three cases of `TestNamesAndTagsAreLinearizable` fail otherwise. An image that a tag has led to must still be whole in every store |
| "This input gives another digest" counts as a taken name (9d533d14) | It is judged like the other wording, so it is a violation for the same bytes or for a free name |
| A long fault lasts until the vote is back (9d533d14) | The manual says that a member has no vote until it has caught up. A vote that never returns fails the run. Neither form bounds how soon it returns |

[X157](X157-vote-lost-after-its-fault.md) closes the window that the last change left.
