# N665: a long web page was published as a disk

## Who found it

A model tester, working on disks.

## How it showed

A server answered a mistyped link with a page of over 68 KiB. If that began with a byte order mark, `<meta`, or `<html` and a new line,
`publish` bound the name to it.

## Cause

Pages were left to `http.DetectContentType`, which knows only a few starts, and other text counts only if it is short.

## Fix

Text is a page if it starts with any tag, or has a page's own tag in its first 68 KiB. A byte order mark and UTF-16 make no difference.

## Test

The long pages in `internal/image/publish/input_test.go`. They are published without the fix.

## Cost

A disk of such text needs `--format raw` and whole sectors.

## Tried or weighed, and dropped

Some servers send every unknown file as `text/html`, so the reply's type would refuse real disks.
