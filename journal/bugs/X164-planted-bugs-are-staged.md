# X164: planted bugs got staged scenes

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

The test was wrong, and 486073ec stays. It asked a random run of 15 s to meet each bug, which is a matter of chance.

The judge and the planted bugs are the same, and each scene must also keep its promise without the bug. The missed leak of guests' writes was a real gap in the random load,
and the same commit closed it: guests now choose the writes to ask for by a hash.

CI no longer measures how soon the random load finds a bug. `-unstaged` does.
