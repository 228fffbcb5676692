# Showing whom a key rotation has missed

A connection's key is checked at its handshake, so a host that a rotation missed kept working, and looked like the others in `farm`,
until the last step cut it off.

| Option | Verdict |
|---|---|
| Have the origin look at each check-in's certificate | It shows the key at the handshake and not the present one, and nothing of whom the host trusts, which is all that step 1 changes. |
| End connections whenever a key changes | The missed host would fail sooner, and still fail. |
| Daemons report their key's farm and whom it trusts | Chosen. Two keys are at the same step exactly if those are equal. |

The state is `other-key` and not `faulty`, because every rollout passes through it, and `faulty` pages somebody after two minutes.
A drained host that runs is listed too. A host of an older release says nothing, so it is listed only while the origin trusts a second farm.
Commands' keys are not daemons', so `farm` can only warn about its own.
