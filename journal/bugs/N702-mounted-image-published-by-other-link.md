# N702: a mounted image was published by another link

## Who found it

A model tester, who was given the latest fixes to origins and publishing to break.

## How it showed

A build mounted a file, linked it to its final name and deleted the first. `publish` bound a file system without its newest file.

## Cause

A loop device whose path was deleted was passed over.

## Fix

It is judged as [any other whose path leads nowhere](N663-container-publishes-mounted-image.md).

## Test

`test/known/fixed/n702-*.sh`.

## Cost

N663's wrong refusals, for these devices too.
