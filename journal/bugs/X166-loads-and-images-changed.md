# X166: tests got other loads and images

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

| Change | What was wrong | Why |
|---|---|---|
| `TestWarming` boots a third more (619d4be8) | The test | The quarter held only while the cold host wasted 3.5 MB. It would now let the warm host fetch 15.4 MB in place of about 13.5, but a new bound holds what is fetched ahead to 4% over what the release adds |
| Small caches get images whose shares fit (c1331674) | The test, which is about eviction | The manual says that a share over a quarter of the cache fails. That this can happen by surprise is [X150](X150-fast-hosts-share-exceeds-cache.md), which is **open** and has a script |
| A test of the page warms its images (bc0cada8) | Neither | One boot [no longer earns placement](../earning-placement.md). The assertions are the same, and `TestABranchIsPlacedOnlyOnceItsJobsHaveEarnedThat` covers placement by use |
| A starved relay gives a peer up after 2.1 s, and not 1.2 | **The system** | A read behind that relay is late. It is the price of [a starved farm adding nothing to its load](../late-reads.md), and part of [X27](X27-starved-hosts-read-late.md), which is **open** and has a script |
