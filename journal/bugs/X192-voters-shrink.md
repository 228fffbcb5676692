# X192: the voters of five members shrink to two (no bug)

## Who found it

A model tester, working on the log. It was a lead.

## How it showed

After three of five members have failed one by one, the last two make changes.

## Cause

The leader takes the vote from a silent member, by a change that the voters of that moment commit.

## Why it is right

The three cannot vote again until they have caught up from the two, so there is no second majority. A quarter of the simulation's seeds have five members, and none gave a wrong answer. Keeping four voters would stop changes at the third failure and make nothing safer against one lost disk at a time. The manual said "a majority of the members", and is corrected.

## Test

`TestStormsBreakNoPromise`.
