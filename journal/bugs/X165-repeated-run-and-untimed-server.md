# X165: one test repeated a run, and another stopped timing the server

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

Both old tests could fail on a sound product, but both changes gave up more than they had to.

| Change | What it would have hidden | Now |
|---|---|---|
| A standalone run is repeated until it needs no origin (c8cbd7a9), since a slow read of the cache is a miss by design | A cache that keeps only a part of each run's pieces | Each try empties the cache, and its second run must fetch nothing |
| The browser's test renders each address once (aa5b8344), since the race detector took 2 of the page's 3 s | A server that is too slow for its page | `TestAThousandHostsAreRenderedBeforeThePageGivesUp` holds it to the 3 s, without the detector |

The product passes both.
