# N1706: deep vhost-user-blk queues take a node over its memory

## Who found it

A model tester that checked a record of clients' requests against the promises.

## How it showed

24 guests with eight full queues each took a node with `--memory 256MiB` to 340 MiB.

## Cause

A disk could have 1,024 waiting requests, each with a goroutine and a copy of its chain, although only 256 can get a buffer.

## Fix

It takes at most 256, as over NBD, and the rest stay in the guest's memory. The peak was then 243 MiB.

## Cost

While 256 of a guest's requests wait, its cached reads wait too.

## Test

`TestAGuestsRequestsInProgressAreBounded` and `test/known/timed/n1706-*.sh`.
