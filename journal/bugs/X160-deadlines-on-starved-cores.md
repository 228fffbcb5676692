# X160: two fault tests were late on starved cores, and one gained a wait

## Who found it

Models that [ran the tests on crowded cores](../unsteady-tests.md). Another judged their records, and made no new runs.

## Verdict

`TestOneOrigin/falls_silent` took 2.11 s, and `TestTheOnlyHolder` 2.02. That is the product's [X27](X27-starved-hosts-read-late.md), which is **open** and has a script.
Both tests keep their 2 s, and CI gives them 16 cores.

`TestAnEmptyOriginWithNoPeersHeedsAHostOfSeveral` waits until its origin has founded a log. That is the state which it means to test, since only then could the origin bind the name again.
No assertion changed. The one failure's cause is still unproven.

A first publish was also once reported to find no majority within 4 s on starved cores. That did not repeat in 904 new farms of three, run 24 at once on three cores, so the limit is unchanged.
