# N91: a host with 1,024 disks never started again under systemd

## Who found it

A model tester, working on the spec part.

## How it showed

From 1,009 disks on, every restart failed with "Argument list too long".

## Cause

systemd joins the stored sockets' names in one variable, and 2,048 names of 64 characters pass the kernel's 128 KiB.

## Fix

Names have 16 characters. A socket that was inherited under a long name is stored again, so that it can be removed later.

## Test

`TestAFullHostsNamesFitInOneVariableEvenAfterAnUpgrade`.

## Cost

An older node with over 1,008 disks must be stopped, and not restarted, for its upgrade: the exec fails before any new code runs.
