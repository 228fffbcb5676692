# N1841: a replaced server forgets the file's owner and mode

## Who found it

A model that tested the fixes of files and formats.

## How it showed

After `chown`, `chmod` and a kill of `serve-files`, the file was root's again, with mode 600. A hypervisor to which libvirt had given it could not have
opened it again. 0.5.0 lost the whole file.

## Cause

Only the server's memory had the attributes.

## Fix

The holder keeps a second memfd for each file, to which the server copies every change. The cost is one descriptor.

## Test

`test/known/fixed/n1841-*.sh`.
