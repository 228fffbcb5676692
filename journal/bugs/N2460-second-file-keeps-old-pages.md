# N2460: a mapping of a disk's second file misses writes

## Who found it

A model tester, while it read the fix of X172.

## How it showed

A disk had two files, or its file was unmounted while in use and then attached again. A mapping of the second file, or of the unmounted
one, kept its old bytes after another process's write had returned.

## Cause

To drop its pages, a server had the first mount with its disk's socket opened, and then released its lease. That mount could be another server's.

## Fix

The server looks its mount up by its device number, and the dropper checks that it has opened that device. If the file is unmounted, the write waits
until it is closed, as the manual says.

## Test

`test/known/fixed/n2460-*.sh`, which fails without the fix.

## Cost

One `fstat` for each drop.

## Tried or weighed, and dropped

Refusing a second file would not cover an unmounted one. A descriptor that the server keeps on its own mount would stop that from ever ending.
