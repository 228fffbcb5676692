# N401: an origin that lacked the piece used up a read's deadline

## Who found it

A model tester, working on the core. 352526e has it too.

## How it showed

One origin is still copying after its disk was replaced, and one host of twelve receives at 2 Mb/s. Other hosts' reads took up to 2.5 s.

## Cause

At its deadline a fetch asked the piece's own origin, and doubled the wait. That origin refused at once, but the sound one was asked only at 1.2 s.

## Fix

`returnDeadline` makes the deadline due again. The tester's script had 5 late reads of 3,186 just before, and none in two runs since,
with a worst of 1.77 and 1.51 s.

## Test

The scenario `refusal-returns-the-deadline`.

## Cost

The second copy is asked for 750 ms sooner, so it is sent in some cases in which the first would have come.
