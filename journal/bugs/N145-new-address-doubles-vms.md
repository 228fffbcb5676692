# N145: a host on a new address had its VMs counted twice

## Who found it

A model tester, working on the watch part.

## How it showed

Two VMs were four guests, even after the old address was forgotten.

## Cause

VMs were known by their host's address.

## Fix

A disk of a host that is down or dropped moves, with its figures, to a host that reports the same name and time of attach.

## Test

`TestAVMIsOneWhenItsHostTakesAnotherAddress`.

## Cost

While a down host has disks, each look at the reports passes over all disks once more.
