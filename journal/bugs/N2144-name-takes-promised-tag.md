# N2144: a name takes the word of a promised tag

## Who found it

A model tester, working on the core.

## How it showed

`publish --early --tag nightly` was killed once it was bootable, and another publish then took the name `nightly`. The repeat
exited 1, so the same command could never bring the pieces that guests waited for.

## Cause

A word counted as a tag only from its first move.

## Fix

It also counts while a publish may yet move it. The publish that wants it as a name exits 1.

## Test

`TestAPendingTagThatHasBecomeANameIsPassedOver`, which bound such a name before, and `test/known/fixed/n2144-*.sh`. The script was
seen to fail without the fix.

## Cost

Checking a new name looks at every name's promises, as each move of a tag already does.

## Tried and dropped

Letting the repeat go on without its tag was weighed. Jobs that attach the word would then get the other image.
