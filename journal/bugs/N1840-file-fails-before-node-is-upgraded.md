# N1840: `--file` fails until the node is upgraded

## Who found it

A model that tested the fixes of files and formats.

## How it showed

Against a node of 0.5.0, every `attach --file` and `run --file` exited 2. No release had this.

## Cause

The fix of N1727 added the field `file` to the attach, and a node refuses unknown fields.

## Fix

The client repeats a refused attach without that field. Such a disk's stub outlasts a reboot, as under 0.5.0. A request that is bad for another reason is
refused twice.

## Test

`test/known/fixed/n1840-*.sh`.
