# X200: four arguments that mislead

## Who found it

A model tester, who left them as leads. All four repeat on 0.5.0.

## How it showed

An empty `id` detached whichever disk was there. Without `--`, `run` took its command's `--fresh` for its own. `attach --resume
--overlay-limit 0` kept the old limit. QUIT during `--wait` gave a stack dump.

## Cause

An empty ID and a limit of 0 looked like none. The parser takes flags anywhere, and only INT and TERM were caught.

## Fix

The first three are refused, and `attach` and `run` end on QUIT or HUP as on TERM.

## Test

`test/known/fixed/x200-*.sh`.

## Cost

A flag of `run` must come before the command.

## Tried or weighed, and dropped

Passing a late flag to the command would silently drop the `--data` or `--keep-on-failure` of a line that used to work.
