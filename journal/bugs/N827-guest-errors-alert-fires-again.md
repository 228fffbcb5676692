# N827: `SwarmbootGuestErrors` fires again when a paused origin returns (breaks no promise)

## Who found it

A model tester, working on the commands of a host, with a real Prometheus. 352526e does the same.

## How it shows

A guest's write fails while one origin is paused. The alert fires, and ends after five minutes. When that origin returns, it fires for five more.

## Cause

An origin's counters rise when it hears of an error, and the alert is written on their increase.

## Why it stays

The alert does what its rule says, and the error is real. The returning origin cannot know that another was there to count it. If it
left old errors out, those of a time when every origin was away would raise no alert at all, which is worse than a second page.
docs/monitoring.md now says when an origin counts.
