# N1727: `detach` leaves a stub after a restart of the host

## Who found it

A model that tested clients and connectors.

## How it showed

A short text file stayed at the path of `--file`.

## Cause

`detach` found a disk's files only among the mounts.

## Fix

The disk's record has the path, as the new field `file`. `detach` removes what is there only if it is a mount point whose socket has gone.
The node never touches a user's path, so the stub of a disk that expires after a restart stays until the next `--file` replaces it.

## Test

`test/system/files/detach-after-reboot-removes-file.sh`.
