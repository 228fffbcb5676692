# N1625: ordinary names of domains are refused

## Who found it

A model tester of formats and servers.

## How it showed

A domain did not start if its name had a space or an accent, or over 56 characters.

## Cause

The hook used the domain's name as part of a VM's name, which has stricter rules.

## Fix

A name that fits is unchanged, so domains that run through an upgrade keep their disks. Any other has its odd characters replaced, is shortened, and gets 64 bits of its hash, so that two domains never share a disk.

## Cost

None.

## Test

`TestEachDomainHasAVMNameOfItsOwn`, and `test/known/fixed/n1625-*.sh` with a real libvirtd.
