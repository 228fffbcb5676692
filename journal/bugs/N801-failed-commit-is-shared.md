# N801: a commit exited non-zero, and its writes were shared

A model tester, working on origins, showed it at e6407e2 with a full standard output, a closed pipe, and one origin that died at the
last step. [N880](N880-commit-cut-off-at-last-step.md) has the cause, the fix and the tests. An origin that stays away for over a minute
is part of what is open there.
