# N35: `gc` freed a removed image under a VM when its record was unreadable

## Who found it

A model tester, working on the origins part. One on the machines part found it too.

## How it showed

A host that was cut off had attached the image. `gc` exited 0, and the VM's reads failed.

## Cause

A removed image's unreadable record was skipped without a word.

## Fix

`gc` refuses, unless no host can have attached that name or all have released it.

## Test

`TestCollectRefusesWhileARemovedImagesRecordIsUnreadable`.

## Cost

`gc` is refused for as long as such a record is unreadable and a host that may use it is down.

## What went wrong with the first fix

Hosts release only what an origin lists, and an origin did not list a record that it could not read. So once the other origin had
freed the image, every `gc` failed until someone deleted the file. The history check found that, with seed 426781912. `gc` now lists
the bare name. A host releases it even under a VM, but the same statement names the VM's digest, which `gc` keeps.
`TestADamagedRecordOfARemovedImageStopsNoGCAndKeepsItsVMsData` failed before that.
