# X159: the history check once had reads of 3.2 s, and a stall can fail it

## Who found it

Models that [tested uneven farms](../testing/uneven-farms.md), with seed 7, and [looked for tests that fail by chance](../testing/tests-that-fail-by-chance.md).

## State

**Open.** One run with seed 7, on four shared cores, was stopped after 320 s with no verdict.
Both failures came while the test's folders lay on a disk that other programs shared. Each lane of CI now has [a file system in memory](../ci-lanes.md), which removes
that suspect there, and proves nothing. No script shows this.

Excusing every refusal just before a kill was weighed and dropped, since that is also when a false advertisement would show.
