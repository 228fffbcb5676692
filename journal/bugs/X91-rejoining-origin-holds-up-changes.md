# X91: an origin that has yet to rejoin holds up changes

**Open.** Nothing is lost, and the command exits with 75, which asks for a repeat.

[A soak on overloaded cores](../unsteady-tests.md) showed it in 2 of 24 runs. An origin had come back on an old disk, and needed over 3 s to enter the log.

A command refuses to go on if it reaches an origin that is no member (`Quorum.checkMembers`), since that origin may be about to begin a second farm. It cannot tell such a stranger
from a member that has lost its disk, so it waits 3 s for it to join. With `--min-origins`, it could leave out an origin whose address the majority lists. That touches the rule
against two farms, and was found too close to the release to be checked.

The same soak's other three failures were publishes with `--min-origins 1`, whose origin failed just after they had begun. They have no script yet. From reading, `Upload.Image` asks only the origin that answered first.
557ac937 asks the others too, but its test hung, so it was taken out again.
