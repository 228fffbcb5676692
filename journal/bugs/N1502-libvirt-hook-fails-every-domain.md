# N1502: a broken libvirt hook fails every domain

## Who found it

A model tester of formats and servers.

## How it showed

After a typo in the config file, or the runbook's uninstall, no domain started. A restart of libvirtd then killed every guest on the host, Swarmboot's or not.

## Cause

libvirt calls a hook for every domain and every step, and kills a guest whose `reconnect` hook fails. The script passed all of those to the program, which loaded the whole config file before it looked at the domain.

## Fix

The script itself passes every step but the four that Swarmboot acts on, and every domain that does not declare Swarmboot's namespace. So it needs no program for those.
The program's hook reads no config file either: only the `attach` and `detach` that it runs do. That mends the typo for copies of the old script too.
The package replaces a copy in the manual's place if it is still 0.5.0's, byte for byte. The changelog has the step for other copies.

Having the package remove the copy at an uninstall was rejected, since libvirtd remembers that a hook exists, and the user made that file.

## Cost

One `cat` for each call of the hook. Most calls no longer start the program at all.

## Test

`TestABrokenLibvirtHookFailsOnlyItsOwnDomainsStart`, and `test/known/fixed/n1502-*.sh` with a real libvirtd.
