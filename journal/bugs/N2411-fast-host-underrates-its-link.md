# N2411: N1630's script fails by chance when a fast host underrates its link

## Who found it

A model, in a full run of CI beside other work.

## How it showed

The script could not be set up: `the speeds are [223, 320, 33]`.

## Cause

The bug needs a host with under a seventh of the others' speed. A host that is short of processors at its start measures too little of its 400 Mb/s.

## Fix

Such a host starts anew, on an empty folder, until the speeds are as the bug needs them. The links, the load and the verdict are the same.

## Test

With one such restart forced, the script passes, and still shows the bug in 0.5.0.

## Cost

None.
