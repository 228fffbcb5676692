# X10: a silent origin may know better (open)

## Who found it

Known before this round.

## How it showed

A tag is moved with `--min-origins 1` while one origin is cut off. The other dies, and `attach` gives the tag's old image, with a
warning.

## Cause

A change that needs one of two origins and a lookup that needs one of two need not meet.

## Why it stays open

To the origin that is left, this is the same as its peer dying with no change made, and then jobs must go on. So it cannot both answer
there and be right here. A host that reaches no origin is in the same place with a removal. Without `--min-origins`, any origin's
answer is right, and `NAME@DIGEST` always is.

Of two origins that are cut off, one that gets 1,000 moves of a tag ahead wins without a dispute. The moves that would show whether it
had seen the other's are dropped by then.

## Test

The script `x10-silent-origin-knows-later-tag.sh` shows it.

## Tried

- Refusing instead of warning stops every attach of a tag while one origin is down, in farms that never use `--min-origins` too.
- Leases would let the cut-off origin stop by itself, but it would also stop whenever its peer has died.
