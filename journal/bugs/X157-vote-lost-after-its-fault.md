# X157: the history check of members' faults failed by chance

## Who found it

A model, in [a soak on overloaded cores](../unsteady-tests.md), where `TestNamesAndTagsHoldUnderMembersFaults` failed 5 runs of 24.

## Cause

Those were put down to the product's X91, which is fixed. Reading found a second cause, in the test. A long fault lasted about as long as a silent member keeps its vote.
So the vote could go just after the fault had healed and the test had seen it in place. The next fault then left two members out, where the record had one.

## Fix

With more than two members, such a fault goes on until the vote is gone, for up to 5 s more. Faults only get longer, and the judge is unchanged.

## Test

The test then passed 3 runs of 3 on four crowded cores. The window was not staged, and the soak was not repeated.
