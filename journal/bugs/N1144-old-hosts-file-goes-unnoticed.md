# N1144: an old or missing hosts.json went unnoticed

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

A backup of the running only origin took `hosts.json` before a new host came, and `starts.json` after. It was copied back in place, and `gc` freed
the image of that host's kept disk. Losing `hosts.json` did the same.

## Cause

`starts.json` vouched only for itself.

## Fix

It has the sum of the saved hosts and their versions, which only rises. A store whose hosts give less counts as a copy.

## Test

`TestAListOfHostsFromBeforeAHostsReturnIsNoticed`.

## Cost

An optional field.

## Tried or weighed, and dropped

Counting the hosts that are not forgotten. A crash between the two files' writes after a `forget` would look like a restore.
