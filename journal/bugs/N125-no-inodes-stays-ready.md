# N125: a disk with no inode left was ready

## Who found it

A model tester, working on the machines part.

## How it showed

Jobs and publishes failed for want of space, and `/readyz` answered 200.

## Cause

The probe counted only bytes, and rewrote a file that existed.

## Fix

Under 16 free inodes the disk is full. A file system that gives no count is not judged.

## Test

`TestADiskWithNoInodeLeftIsFull`.

## Cost

One `statfs` for each probe.

## Tried

Making and deleting a file was considered, and not built: a backup would see it vanish, and one inode is too few for a job.
