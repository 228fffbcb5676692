# N807: an empty origin with only its own address in --peers rebound a name

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

One origin was off. The other lost its disk, was told that it was alone, and gave a name to other bytes, while a host of the old farm called
it.

## Cause

`--peers` overrode what the hosts know, even on an empty store.

## Fix

Such an origin waits 1.5 s for the hosts. It founds no farm while one is checked in that has been in a farm of several origins, and still
names several. The new farm would have turned that host away.

## Test

`TestAnEmptyOriginThatIsToldItIsAloneHeedsAHostOfSeveral`.

## Cost

The first change of such a farm can wait 1.5 s. Rebuilding a farm with only one origin takes the nodes' `--origins` first.
