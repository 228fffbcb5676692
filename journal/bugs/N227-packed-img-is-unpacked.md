# N227: the manual said that a packed `.img` is never unpacked

## Who found it

A model tester, working on the clients and connectors.

## How it showed

Under `--format qcow2`, a packed file named `.img` is unpacked and published.

## Cause

The manual left out that case. A raw disk's name protects it from a guest who writes a packer's header on it. A file that is
declared to be qcow2 is no raw disk, and with a packer's header it is no qcow2 file either, so unpacking is its only meaning.

## Fix

The behaviour is right, and the manual now says so.

## Test

`TestAPackedImgThatIsDeclaredQcow2IsUnpacked` pins the behaviour.

## Cost

Nothing.
