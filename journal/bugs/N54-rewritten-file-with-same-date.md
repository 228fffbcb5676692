# N54: a file rewritten with its date put back was published torn

## Who found it

A model tester, working on the spec part.

## How it showed

`rsync --inplace --times` replaced the image during a publish, which bound parts of both and exited 0.

## Cause

A change was judged by size and time of modification, which a writer can put back.

## Fix

The file's stamp includes its time of change, which no writer can set.

## Test

`TestAFileOverwrittenWithItsDatePutBackIsRefused`. It fails on 352526e.

## Cost

Renaming, linking or replacing the file, or changing its mode, moves that time too, so it now fails a publish that is under way.
The name stays free, and the command can be repeated.

## What was tried or weighed

Excusing a change of mode or of the number of links would also excuse `rsync -a`, which writes and then sets the mode.
