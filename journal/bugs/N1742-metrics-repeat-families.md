# N1742: `/metrics` declares two families twice

## Who found it

A model tester of the operator's tools.

## How it showed

Once two images had booted, `promtool check metrics` refused the page.

## Cause

One loop over the images wrote both families.

## Fix

Each has its own loop.

## Cost

None.

## Test

`test/known/fixed/n1742-*.sh`.
