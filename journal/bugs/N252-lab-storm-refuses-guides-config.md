# N252: `lab storm` refused the deployment guide's config file

## Who found it

A model tester, working on the operator's tools.

## How it showed

With `origins` at the top of the file, or `SWARMBOOT_ORIGINS` set, it exited 2.

## Cause

Its `--origins` is a count, and took the farm's list of addresses.

## Fix

It reads only its own table, and `SWARMBOOT_LAB_ORIGINS`.

## Test

`TestTheLabTakesNoListOfOriginsForItsCount`. It fails on 352526e.

## Cost

Nothing.
