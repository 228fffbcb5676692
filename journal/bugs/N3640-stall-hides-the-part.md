# N3640: the job that waits for a part is not told which

## Who found it

A model that staged the history check's scene for parts. The scene waits for that trouble before it kills the node, and waited in vain.

## How it showed

A job reads a part whose piece no machine has. After 2 s its trouble says only "a read waited for 2.1 s or more". The manual promises the part's name,
and the folder's other jobs got it.

## Cause

A VM shows one trouble of each kind. The read counts as its own VM's, and that VM's stall has the latest figure, so it hid the share's.

## Fix

The share also tells the reader's VM which file was slow, and that VM's stall ends with it.

## Test

`TestPartsStayWithTheirImage`, in `test/history`. Its first scene fails without the fix.
