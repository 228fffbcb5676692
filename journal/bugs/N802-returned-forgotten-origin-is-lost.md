# N802: a forgotten origin returned unseen, and was lost with a host

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

A forgotten origin that was still in `--peers` came back while the other was off, served a new host, and lost its disk. `gc` freed that
host's image.

## Cause

The loss of a forgotten member was passed over.

## Fix

It counts like any other. A row for unknown hosts that the operator has forgotten comes back.

## Test

`TestAForgottenOriginThatReturnsUnseenCanBeLostAgain`.

## Cost

Replacing a forgotten origin at its address, or forgetting it again after a restart, costs one more `forget`.
An origin on a backup judges the losses since that backup again, which can bring their rows back, once each.
