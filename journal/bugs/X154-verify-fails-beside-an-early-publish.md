# X154: `verify` fails during an early upload, and an error names the wrong character

## Who found it

Models that tried the stages of a publish, and the manual.

## How it showed

`verify` exited 1 on a sound store. Apart from that, the error for a no-break space in the config file named U+00C2.

## Cause

The first is [N1614](N1614-backup-fails-beside-an-early-publish.md). In the second, the TOML library takes a character's first byte for the
character.

## Fix

The shared check excuses such an image. The message names the whole character.

## Cost

None.

## Tried

At first `verify` skipped such an image altogether. The history check showed that it then no longer copied what another origin had of
it. It does that again, and passes whatever comes of it.

## Test

`TestVerifyAndBackupExcuseAnImageThatWasNeverSafe`, and a case among the syntax errors in `internal/cli/config`.
