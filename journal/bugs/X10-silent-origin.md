# X10: a silent origin may know better

## Who found it

It was already known.

## How it showed

A tag is moved with `--min-origins 1` while one origin is cut off. The other dies, and `attach` gives the tag's old image, with a
warning.

## Cause

A change that needs one of two origins and a lookup that needs one of two need not meet.

## Why two lone writers could not fix it

To the origin that is left, this is the same as its peer dying with no change made, and then jobs must go on. So it cannot both answer
there and be right here. A host that reaches no origin is in the same place with a removal. Without `--min-origins`, any origin's
answer is right, and `NAME@DIGEST` always is.

Of two origins that are cut off, one that gets 1,000 moves of a tag ahead wins without a dispute. The moves that would show whether it
had seen the other's are dropped by then.

## Tried

- Refusing instead of warning stops every attach of a tag while one origin is down, in farms that never use `--min-origins` too.
- Leases would let the cut-off origin stop by itself, but it would also stop whenever its peer has died.

## The fix: one log

A move is an entry of [the log](../one-log.md), and a tag is read only from a confirmed log, so the two always meet. A pair makes no move without both, and so either of the two can answer alone.
With a witness the move goes on, and an origin that missed it catches up or refuses.

`fixed/x10-silent-origin-knows-later-tag.sh` checks a pair, and a farm with a witness.

A pair with no witness cannot roll back while an origin is down.
