# N2230: two scripts had to win a race to set up, and CI failed when one lost

## Who found it

CI, on a tree that had passed it twice. That failure kept a long series of commits out.

## How it showed

`fixed/n440-*.sh` said "no commit was cut off in time", and a script that cannot be set up fails CI.

## Cause

A busy loop watched an origin's catalogue, and killed 0.3.0's `commit` when the name appeared. The kill had to arrive in the milliseconds
before the command sent its record. It had six tries, and lost all of them.

## Fix

`strace` stops the origin as it renames its catalogue, so the command cannot go on before it is killed. The fault and the verdicts are the same.

## Test

`fixed/n371-*.sh` and `fixed/n440-*.sh`. Each still says WRONG on the commit before its bug's fix.

## Cost

None.

## Tried or weighed, and dropped

Running a script again whenever its set-up fails would also hide a command that fails only now and then.
