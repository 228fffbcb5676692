# N1444: a long JSON text in UTF-16 was published

## Who found it

A model tester, who was given the fix of [N1291](N1291-disk-that-starts-with-json-is-refused.md) to break. 352526e has it too.

## How it showed

A file of JSON as PowerShell writes it was bound to a name, though it was not even whole sectors long.

## Cause

Only UTF-8 was looked at.

## Fix

The text is decoded by its byte order mark first.

## Test

The table of refused texts in `internal/image/publish/input_test.go` has it. The finder's script fails without the fix.

## Cost

None.
