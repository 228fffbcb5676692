# N1626: a member cannot commit a disk with `--socket-owner`

## Who found it

A model tester, working on the jobs part.

## How it showed

The job passed, and its commit failed with "permission denied".

## Cause

`commit` reads through the disk's socket, which only its owner could open.

## Fix

An ACL lets the disk's user in too. On a file system with no ACLs the node warns at the attach, and root must commit.

## Test

`test/known/fixed/n1626-*.sh`.

## Cost

None.

## Tried or weighed, and dropped

Giving the socket the control group would replace a group that the user had asked for.
