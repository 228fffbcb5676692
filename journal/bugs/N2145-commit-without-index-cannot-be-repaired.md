# N2145: an export cannot repair a commit whose index is lost

## Who found it

A model tester, working on the core.

## How it showed

The only copy of a commit's packs was deleted. Publishing its export under its name exited 1, and said that the index is lost.

## Cause

The digest depends on where the guest wrote. Only the index and the VM's disk record that, and an export does not.

## Fix

None. Commit the VM's disk again if it was kept, or publish the export under a new name.

## Test

`test/known/n2145-*.sh`.

## Cost

The name stays spent. The bytes are not lost.

## Tried and dropped

The fix of [N2143](N2143-same-bytes-cannot-repair-commit.md) needs the index. Cutting a commit as a whole disk is cut would help
later commits, but needs the base's pieces around every write. It was not built.
