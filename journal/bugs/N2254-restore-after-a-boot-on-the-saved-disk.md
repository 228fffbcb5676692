# N2254: a guest is restored onto a disk that another boot has changed

## Who found it

A model that tested the fixes of files and of the libvirt hook.

## How it showed

libvirt refused a restore, since the domain had been renamed. A plain start then booted on the saved disk, and wrote to it while
another of the host's hooks ran. The hook failed that start, but let the next restore through.

## Cause

libvirt lets a guest run before it calls the hooks `started`.

## Fix

That start gives the saved guest up, as any other plain start does.

## Test

`test/known/fixed/n2254-*.sh`, which fails without the fix.

## Cost

None.
