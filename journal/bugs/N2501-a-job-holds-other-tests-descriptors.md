# N2501: a node's test fails by chance while another starts a job

## Who found it

A model, reading the tests for ways to fail by chance.

## How it showed

Only when staged. With 80 ms planted between each fork and its exec, `TestARemovedNameComesBackNeitherFromMemoryNorFromAnOldDisk` could not
start its origin again: "address already in use".

## Cause

Tests that run side by side started `sleep` as a stand-in for a job. Until its exec, that child holds every descriptor of the test program, so a
closed port, lock or connection stays open. The usual start of a node waited for such children, but the origin's start and other places did not. The product was right.

## Fix

The jobs come from one shell, which is started before any test. The test program then never forks, and the wait is gone.

## Test

The same staged run of six tests, 12 times each, failed before and passes now.

## Cost

None.

## Tried and dropped

A wait in the origin's start too would have left the other places open.
