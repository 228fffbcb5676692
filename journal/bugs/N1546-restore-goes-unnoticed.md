# N1546: a restore goes unnoticed

## Who found it

Model testers, working on the log and on the operator's tools.

## How it showed

A host that had heard of a lost change was given an old tag or other bytes: in a farm that had had only `publish --store`, before the first change after the upgrade from 0.4.0, and after 512 later changes.

## Cause

The first farm had no ID, and so gave no receipts. The second began its history at 0. The third could check a receipt only against its last 512 decisions.

## Fix

- A lone origin's farm takes an ID once a host that names only that origin has checked in. The ID comes from the first image, and each name counts as a change, so an earlier copy of the store takes the same ID and a lower number.
- A log that is founded from older catalogues counts their changes.
- Histories can part only at a restart. So the catalogue keeps the first change after each of the last 4,096, and every receipt names its stretch. A checksum for every decision would have grown without bound.

## Cost

Such a store can no longer join another farm once hosts have used it. The state grows by 35 bytes for each restart that a change follows.

## Test

`fixed/n1546-*.sh`, and `catalog/history_test.go`.
