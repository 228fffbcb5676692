# Draining a host

A host that was stopped for repair looked like a failure: `farm` called it missing for a day, and it kept its range for five minutes.

A host that is being drained still has guests, and they still read. That decides how it can leave the grid.

| Option | Verdict |
|---|---|
| It stops checking in | It loses the roster and its say in `gc`, and is missing |
| Others drop it at once, and it keeps itself | Its row has one more host for it than for the others, so it picks other delegates than they do, is refused, and ends up at the origins |
| Others treat it as down | Everyone keeps one geometry, and the agreed alternates take over at once. But with many of a rack out, all four choices for a key may be gone |
| Down while it has VMs, and dropped once it has none | Chosen. The first state is short, and in the second only a reader of a kept disk pays for the disagreement |

These were weighed by reading the routing rules, and not measured.

The state travels in the host's report and its greeting, so an origin keeps nothing and relearns it after a restart. `drain` waits
until the origins send the state back in their rosters. Otherwise `drain && poweroff` would beat the next report, which leaves once a second.

A host that stops while still draining is missing, because guests went down with it.
