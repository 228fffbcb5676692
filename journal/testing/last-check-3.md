# The third last check

This ran on 1928118, which has the last fix. The recorder, the checker and the seeds are those of [the fourth pass over the core](core-4.md), unchanged.
Their author is a model that wrote none of the code. Another model, which wrote some of it, started the runs and read their verdicts, since two testers
that were given the job never began it. So no second tester has attacked the fixes of N1484 and N1485.

The three farms ran side by side, on ten cores each, with 20 hosts and two origins, for about four minutes.

| Seed | Faults | Reads | Writes and trims | Advertised pieces checked after a power loss | Violations |
|---|---|---|---|---|---|
| 12101 | 74 | 256,514 | 165,051 | 25,254 | 0 |
| 12102, harsh | 356 | 143,156 | 98,333 | 92,344 | 0 |
| 12103, with `--min-origins 1` | 84 | 250,720 | 157,232 | 61,747 | 0 |

No promised read took over 1.2 s. That report says which promises the record does not judge.
