# N2770: a copy of a snapshot's memory passes for a later save

## Who found it

The model that fixed N2604, by asking which other files hold a run's stamp.

## How it shows

A guest's memory is saved by `virsh snapshot-create-as --memspec --no-metadata`. The guest writes on, and is then saved. A copy of the snapshot's file is restored in place of that save.

## Why it was open at first

libvirt calls no hook for a snapshot, and without its record nothing tells the two files apart. [The design](../stamped-saves.md) has what was weighed.

## Fix

The file must also have been written during the save, by its time of modification.

## Test

`test/system/libvirt/refuses-copy-of-unrecorded-snapshots-memory.sh` and `TestOnlyAFileThatWasWrittenDuringTheSaveIsRestored`.
