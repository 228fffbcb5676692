# N1240: CI fails when its output is a file

## Who found it

CI, which failed a commit that had passed on the same machine.

## How it showed

A changing set of packages had `[build failed]`, after `copying vet tool stdout: write /dev/stdout: copy_file_range: bad file descriptor`.

## Cause

`.ci/run` had begun to run `make` beside `go test`, with one standard output. GNU make sets `O_APPEND` on that, for every process that shares it.
Go looks at the flag only when it starts, and copies vet's output with `copy_file_range`, which refuses a file that appends.
A pipe, a terminal and `>>` all hide it.

## Fix

The checks that run in the background write to a file of their own, which is printed when they end.

## Test

`.ci/run >FILE` failed on a fresh machine before the fix. So did `go test` of two small packages beside a `make` with no work. The product is not involved.

## Cost

Lint's findings show some minutes later.

## What was tried

A full disk and a pruned build cache were suspected first, since the end of the log does not show the message.
