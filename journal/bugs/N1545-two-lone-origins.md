# N1545: two lone origins confirm an old tag

## Who found it

A model tester, working on the log.

## How it showed

A second origin was seeded from a backup and started without `peers`. A client that named both took its old tag.

## Cause

Any two answers from origins that had always been alone were taken for two addresses of one.

## Fix

Such an answer is confirmed only if every named address gives the same image, or leads to the same run. "Not found" from another no longer seconds it, since that is how a deleted tag looks.

## Cost

A client that names two unrelated lone origins gets no tags.

## Test

`fixed/n1545-two-lone-origins-confirm-old-tag.sh`.
