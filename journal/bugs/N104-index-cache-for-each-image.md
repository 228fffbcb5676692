# N104: each image had an index cache of its own

## Who found it

A model tester, working on the review part.

## How it showed

16 guests on 16 commits took 295 MiB under `--memory 128M`. They now take 92.

## Cause

`index.New` gave each digest 16 MB, outside the budget.

## Fix

The images in use share one `index.Cache`, of a sixteenth of the budget. An image's pages go with its last user. Commits do not share parsed pages, and the placer's passes still have a cache of their own while they run.

## Test

`TestIndexesShareOneCache`.

## Cost

Under a budget of 256 MiB, or with many large images, pages are parsed again more often.
