# X147: a paused origin delays a tag's move by 7 s

## Who found it

A model, in [a benchmark](../one-log.md).

## How it showed

With the leader paused under a storm of lookups, a move took 7.2 and 7.6 s in two runs of six. One lookup took 3.8 s.

## Cause

The command had already chosen that origin, and waited the 7 s in which pings find that it hangs. The slow lookup was in a run whose host withheld processors.

## Fix

After 1 s the move also goes to the next origin. The log makes it once.

The benchmark was run again at a tenth of its size, on three cores: 100 hosts and 1,600 lookups. In five runs with the leader paused, the slowest move took 1.3 to 2.7 s, and no lookup was stale or failed.
Each run had only one or two moves, so the test below is the better evidence.

## Cost

A slow move takes two entries.

## Test

`TestATagMovesThoughEitherOriginHangsOverIt`.
