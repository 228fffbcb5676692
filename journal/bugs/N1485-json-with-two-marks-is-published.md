# N1485: JSON with a doubled byte order mark was published

## Who found it

A model tester, who was given the fix of [N1444](N1444-wide-json-is-published.md) to break.

## How it showed

A long JSON text was bound to a name if its mark was doubled, or followed a blank line.

## Cause

That fix dropped one mark, at the very start, where all had been skipped before.

## Fix

They are skipped again.

## Test

The table of refused texts in `internal/image/publish/input_test.go` has it. The finder's script fails without the fix.

## Cost

None.
