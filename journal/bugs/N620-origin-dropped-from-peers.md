# N620: gc frees a kept disk's image after a dead origin leaves --peers

## Who found it

A model that tested the origins' fixes, at 9d9d585. 352526e has it too.

## How it showed

A host kept a disk through origin B while A was down, and was switched off. B died for good. The operator went on alone, as origins.md
says, by giving A only its own address, or gave the replacement another address. `gc` freed the disk's removed image at once, and a
later `forget` said that no origin knew B.

## Cause

[X4's fix](X4-lost-origin-knew-a-host.md) allowed for a loss only at a `forget` or at a reply. An address that left `--peers` gets
neither.

## Fix

At its start, an origin compares `contacts.json` with `--peers`. An address that has gone without being forgotten counts as lost, and
gets the row for unknown hosts. Leaving `--peers` out altogether was a second way round, if no host was up to object. An origin that
has a contact now takes no change without that setting.

## Test

`TestAHostThatOnlyALostOriginKnewKeepsItsImage/a_new_list_of_peers` and `TestAnOriginThatHasHadAPeerTakesNoChangeWithoutPeers` fail
without it. `TestARetiredOriginLeavesThePeersWithNothingHeldBack` guards the runbook's order of steps.

## Cost

An origin that merely moves to another address looks the same, so that takes one `forget` too.

## Tried or weighed, and dropped

Noticing it at the next command would spare a mistyped `--peers` that `forget`. But a replacement origin could then decide and free
before the survivor had made its row.
