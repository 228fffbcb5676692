# N208: `warm` failed for as long as a VM from an outage lived

## Who found it

A model tester, working on the core.

## How it showed

A VM was attached with the origin down and the plan uncached. Afterwards `warm` failed on that host, and later guests got no hot
set.

## Cause

The failure to fetch a plan was kept for good, in an object that all users of that plan share.

## Fix

Warming fetches the plan again, and so does each guest that attaches.

## Test

`TestAPlanThatAnOutageHidIsSoughtAgain`. It fails without the fix.

## Cost

Nothing.
