# N1720: a disk with a file stays refused

## Who found it

A model that tested clients and connectors.

## How it showed

After a crash of the file system, `attach --resume` failed for ever, although the guest had stopped.

## Cause

The node's client is the file's server, which signed off only by reconnecting, and a refused disk has no socket.

## Fix

A server that was cut off ends once its files are closed and the disk is refused, and the holder starts another.

## Test

`test/system/files/refused-disk-resumes-after-guest-stops.sh`. Its guest now leaves a write unflushed, without which the disk is no longer refused.
