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

Hosts release only what an origin lists, so with no sound record on any origin the operator may have to delete the file. The message
says so.
