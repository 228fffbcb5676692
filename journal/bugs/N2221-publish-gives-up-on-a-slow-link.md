# N2221: a publish gives up on a slow link

## Who found it

A model that staged a slow publisher for the history check.

## How it showed

`publish --early` over 2 Mb/s exited 75 with "client connection lost", while both origins were up. In one run each, it failed when the link's queue held 1 or 4 MB, and succeeded with 100 kB.

## Cause

Each end drops a connection that brings no whole frame for 7 s. TCP filled the link's queue with the upload, and the pings of all connections waited behind it.
A single frame of 512 KiB could also take most of that time.

## Fix

A connection to an origin has under way only what arrived in the last second or so, and 32 KiB more (`gate.Paced`). That covers commits, and what origins send each other
as callers. An origin takes frames of up to 32 KiB.

## Cost

Publishing 600 MB of random bytes over loopback, on three busy cores with the store in memory, took these seconds:

| | Three runs | 2 Mb/s | 700 kb/s |
|---|---|---|---|
| Before | 2.03, 2.03, 2.33 | Fails | Not run |
| Paced, with 64 KiB more and frames of 128 KiB | 2.09, 2.16, 2.59 | Works | Fails |
| Paced, with 32 KiB more and frames of 32 KiB (kept) | 2.23, 2.30, 2.63 | Works | Works |

## Tried and dropped

A longer limit would delay every command beside a dead origin. Other programs' traffic that keeps a queue over 5 s deep still looks like a cut.

## Test

`test/known/fixed/n2221-*.sh` failed in 10 s before the fix. Its first form had the queue on the publisher's own machine, under BBR, and showed the bug only sometimes.
