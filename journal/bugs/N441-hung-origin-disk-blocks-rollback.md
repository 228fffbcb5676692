# N441: an origin's hung disk blocked `--min-origins`

## Who found it

A model tester, working on the operator part.

## How it showed

One origin's disk hung, and `farm` said so. `tag --min-origins 1` and `publish --min-origins 1` waited for ever, or exited 75 every time.

## Cause

The origin answered `/run` and exchanges from memory, so it counted as up, and the command then waited for its write.

## Fix

A command that can do without an origin says so in each request. While its disk's probe is overdue, an origin refuses those requests and
other origins' exchanges, and resets such requests that are under way. It thus looks down. A reset gives no verdict, since the stuck write
may yet be made.

## Test

`TestCommandsDoWithoutAnOriginWhoseDiskHangs`.

## Cost

A hang takes up to 13 s to notice, and a `tag` that met it exits 75 once. An origin whose disk takes over 10 s for one sync is left out like
a hung one, and meanwhile a command that needs every origin can exit 75.

## Tried

Cutting off every command would also end an ordinary upload to a disk that is only slow.
