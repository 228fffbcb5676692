# N47: a passing read error made a new host

## Who found it

A model tester, working on the machines part.

## How it showed

A node started during 2 s of read errors, and overwrote its sound `host.json`. `gc` then waited for ever for the old ID.

## Cause

Any error of the read counted as damage.

## Fix

Only a file that was read and fails its checksum does. After any other error the node serves its disks, neither checks in nor attaches,
and reads the file again.

## Test

`TestALedgerThatCannotBeReadKeepsItsID`.

## Cost

While `host.json` cannot be read, `attach` exits 75 and the host is out of the roster.

## Tried

Exiting would stop the guests over a file that they do not need. A temporary ID would leave `gc` waiting for that one.
