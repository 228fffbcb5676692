# X161: the history check excused a failed `verify`

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

**The system was wrong.** 78e7951f and 7b1c56e7 let `verify` fail for the unsent pieces of an early image. That hid
[X154](X154-verify-fails-beside-an-early-publish.md): a sound store was called damaged.

## Fix

X154 is fixed, and the excuse is gone. Every `verify` must pass, and must still copy what the other origin has of such an image.

## Test

"one that fails for the unsent pieces" in `TestRules`, and `TestVerifyDuringAnEarlyUpload`.
