# X167: tests repeated or outwaited what once failed

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

| Change | What was wrong | Now |
|---|---|---|
| A lone origin's lookup is repeated (8cb10606) | The test, since a node also repeats after a closed connection. But the repeat would have hidden an origin that refuses where it should wait | The origin's own refusal fails the test again |
| `forget` of a stopped host is repeated | The test. Until its check-in has ended, the host may be up, and a refusal is the safe answer | It stays |
| `hosts --image` is repeated after a pause (1ff2a231) | The test. It got an answer that the host gave just before, in a round that was still under way | It stays. The host must be listed in every try |
| A new host may get a proposal's bytes, unconfirmed (5b508178) | **The system:** [X9](X9-empty-store-reuses-name.md) | For a slow peer that is fixed, and `TestAStoreWithNoLogWaitsForASlowMembersWordOnAName` has the strict check. With no peer that can confirm, it is **open** and has a script. This test cannot rule that out on slow cores, so it keeps its allowance |
