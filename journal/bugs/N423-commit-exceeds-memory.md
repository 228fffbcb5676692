# N423: committing a very scattered disk takes the node over `--memory` (open)

## Who found it

A model tester, working on the disks part.

## How it showed

A guest wrote to a million separate places, which a node with `--memory 128MiB` held in 87 MiB. A `commit` took it to 169. 352526e
takes 140.

## Cause

`Node.Changes` gathers every changed range and every kept part, and the API sends them as one JSON value, outside the budget.

## Fix

None was built. The answer would have to be streamed or paged.

## Test

`test/known/n423-*.sh` shows it.

## Cost

About 80 bytes a range, while a commit starts.

## Tried or weighed, and dropped

Joining ranges across short gaps would bound one of the two lists, but not the kept parts, which follow the image's size.
