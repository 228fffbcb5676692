# N112: --min-origins did not do without an origin whose disk failed

## Who found it

Two model testers, working on the machines and the origins part.

## How it showed

Beside a full or read-only origin, `tag` and `publish` with `--min-origins 1` exited 1. They worked once that origin was killed.

## Cause

Every origin that answered counted. A change went to the first, and an upload needed them all.

## Fix

An origin says when its disk refused a change and nothing was made, and the command goes on to the next. An upload drops an origin
that fails at any step, while enough remain, and reports the copies that it made.

## Test

`TestOneOriginIsEnoughBesideOneWhoseDiskFails`, for either origin and four kinds of failure.

## Cost

None.

## Tried or weighed, and dropped

Asking each origin for its health first misses a disk that fills during the upload.
