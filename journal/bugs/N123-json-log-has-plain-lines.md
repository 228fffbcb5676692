# N123: the JSON log had plain lines

## Who found it

A model tester, working on the jobs part.

## How it showed

Among them were the warning of an unusable key, and the line that `run` prints for a tag.

## Cause

Some packages used the default logger, which was never set, and two commands printed directly.

## Fix

The command's logger is the default one. Remarks pass through `env.remark`, which logs them under `--log-format json`, and heeds
`--log-level`.

## Test

`TestAJSONLogHasOnlyJSON`. It fails on 352526e.

## Cost

Nothing.
