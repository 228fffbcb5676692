# N45: a publish that broke off after its name was never finished

## Who found it

A model tester, working on the origins part.

## How it showed

`images --check` failed for good, `--keep-last` never removed the name, and `tag` accepted an image that nobody could attach.

## Cause

Only the publisher told an origin to write the record.

## Fix

Each origin records any live name whose pieces it has. `tag` goes to an origin that holds the image, and exits 75 if none does.
`--keep-last` removes such a name once it is old, and still does not count it as new.

## Test

`TestOriginsFinishAPublishThatBrokeOffAfterItsName`.

## Cost

An origin reads the index of each image that it lacks every 5 s.

## Tried or weighed, and dropped

Withdrawing the name needs every origin, and burns it.
