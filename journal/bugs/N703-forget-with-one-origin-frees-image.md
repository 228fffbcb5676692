# N703: `forget` on an origin that was behind let `gc` free an image in use

## Who found it

A model tester, who was given the latest fixes to origins and publishing to break.

## How it showed

Of three origins, one was lost, and was forgotten on the one that had missed a publish. Once the third was back, `gc` freed that image
under a host that only the lost one had known.

## Cause

The row for unknown hosts covered only the images that the forgetting origin had heard of.

## Fix

An origin that hears of a newly forgotten one raises every host's horizon, that row's too, before it saves the news.

## Test

`test/known/fixed/n703-*.sh`.

## Cost

After a `forget`, a host that is down may hold back images that were published while the origins were apart.

## Tried or weighed, and dropped

Making `forget` wait for all the others would leave no way to forget two dead origins.
