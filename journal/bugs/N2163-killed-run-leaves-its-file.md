# N2163: a killed `run` leaves its file mounted

## Who found it

A model tester, working on clients and connectors.

## How it showed

A job had resumed an attached disk, with a file, and was killed before it wrote. The mount and its two processes stayed, and
`attach --socket` was refused.

## Cause

The file's server ended only with the disk, which this job leaves as it found it.

## Fix

Every job's files now end with `run`, as a standalone job's did.

## Test

`test/known/fixed/n2163-*.sh`, which fails without the fix.

## Cost

The server looks at `run`'s process five times a second.
