# N61: standard input was read from offset 0

## Who found it

A model tester, working on the spec part.

## How it showed

In `{ read -r header; swarmboot publish -; } <file`, the header was bound with the disk.

## Cause

A seekable input was read at absolute offsets.

## Fix

`rawFile` starts at the descriptor's position, for raw, packed and qcow2 input alike.

## Test

`TestStandardInputIsReadFromItsPosition`. It fails on 352526e.

## Cost

Nothing.
