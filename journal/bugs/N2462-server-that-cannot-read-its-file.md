# N2462: writes wait for a file that its server may no longer read

## Who found it

A model tester, which used `--file` without root.

## How it showed

The file was mapped, and then got a mode or an owner that kept its server's user from reading it. A write through the socket waited until the mode
was put back or the file was closed. No byte was wrong.

## Cause

The server drops cached pages by having the file opened, and the kernel checks that open like any other.

## Fix

None. A server that runs as root is not affected.

## Test

`test/known/n2462-*.sh` shows it.

## Cost

None.

## Tried or weighed, and dropped

None of these was built.

| Design | Why not |
|---|---|
| Refusing such a change | libvirt would then fail to start the guest, though few guests map their disk |
| Showing the dropper another mode | The kernel has one mode for all who open the file at that moment |
| FUSE's own notice | It can [hang the file for ever](X172-open-file-misses-write.md) |
| A new time of change, which `stat` fetches with no right to read | It needs the kernel's automatic invalidation, which changes caching for every file |
