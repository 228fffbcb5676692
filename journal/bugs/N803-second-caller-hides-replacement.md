# N803: another caller hid a replaced origin

## Who found it

A model tester, working on origins. It came with e6407e2.

## How it showed

A retired or half-added origin kept calling. A replacement caught up out of reach and was restarted, and `gc` freed a kept disk's image.

## Cause

A contact held one suspect. The other caller took that place, and then cleared it.

## Fix

Suspects are gone. [A store lists its own starts](N621-replacement-catches-up-unseen.md), so no caller has to be matched to an address.

## Test

`TestAHostThatOnlyALostOriginKnewKeepsItsImage/an_empty_disk_that_catches_up_behind_a_stranger`.

## Cost

A new file, `starts.json`, whose list goes with each reply between origins.
