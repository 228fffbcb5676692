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

## Tests of the first fix, most of which went with it

`TestAnEmptyOriginThatIsToldItIsAloneHeedsAHostOfSeveral`.

## Cost

The first change of such a farm can wait 1.5 s. Rebuilding a farm with only one origin takes the nodes' `--origins` first.

## Why two lone writers could not fix it

If no such host calls, the origin founds a new farm, and gives a used name to other bytes. A new host gets them with no warning.
 The other origins are off, and the folder, arguments and messages are those with which
a farm of one origin begins. That must succeed, so this does.

## Tried or weighed, and dropped

- Founding no farm while `--peers` has only the origin's own address. It stops every new farm of one that shares a list between `origins`
  and `peers`. Its way out, leaving `--peers` off, gives the name away just the same.
- A warning from a host that names more origins than the farm has. The name would still have two meanings.

## The fix: one log

The origin's arguments are the same in both histories, but the command's are not. A command refuses to make a farm's first change if its `origins` or `to` names an address that is no member of
[the log](../one-log.md). A change that does begin a farm says so.

`fixed/n807-lone-empty-origin-rebinds-name.sh` checks it.

If the origin, the command and the new host are all told of that one origin alone, they are a new farm.
That stays open, since every new farm of one origin begins with the same folder, arguments and messages. `n807-emptied-origin-that-all-name-alone.sh` shows it.
