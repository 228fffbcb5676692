# N226: a dead writer made the next guest read-only

## Who found it

A model tester, working on the clients part.

## How it showed

A guest was killed while a write waited 3 s for the host's disk. Its successor was a reader for life.

## Cause

A newcomer waited 1 s for the writer, even one that had hung up.

## Fix

It waits for as long as a writer that has hung up still has requests under way.

## Test

`TestANewGuestWaitsForTheLastRequestsOfAWriterThatHasHungUp`.

## Cost

None.

## Tried or weighed, and dropped

Asking whether the writer's process lives would wait for ever for one that has handed its socket on, as `nbd-client` does.
