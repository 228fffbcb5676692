# N1721: a remount takes the file from its guest

## Who found it

A model that tested clients and connectors.

## How it showed

The node was stopped and its volume briefly unmounted. The file went, and its guest got errors for good.

## Cause

The server took a missing data folder for the disk's deletion.

## Fix

It does so only after ten minutes, when the guest has stopped waiting. The file of a deleted data folder lingers for that long.

## Test

`test/system/files/survives-remount-of-data.sh`.
