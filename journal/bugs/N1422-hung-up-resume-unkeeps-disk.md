# N1422: HUP ends a resume as KILL does (part of N1131, which is open)

## Who found it

A model tester, who was given the first fix of [N1131](N1131-resume-fails-after-its-last-step.md) to break.

## How it showed

`attach --resume` got HUP after the node's answer, and the clean-up deleted the disk: 7 of 121 tries at random times. The README named only KILL.

## Cause

The command catches only INT and TERM.

## State

It is N1131, whose known issue now names every signal. `ENDS=HUP` makes that script show it. Catching HUP would shorten the moment and not close it, and was not built.
