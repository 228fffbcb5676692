# A test of N2400's fix, and a second reading of three changed tests

The tester was a model. It had a few minutes beside a running CI, so each case ran once, with no load.

## What held

The second parts of eight split files were refused: qcow2 at two places, gzip, zstd, tar, VMDK, VDI and VHD.
A raw disk was published beside a whole qcow2 image, and beside a whole gzip file.

## Finds

A raw disk was still refused beside an overlay, which is the rest of [N2400](../bugs/N2400-numbered-image-taken-for-a-part.md).

## Changed tests

| Test | Verdict |
|---|---|
| X71's script, now in `timed` | As strict as at 143249bb: the same input, 5 s and message. Only the `timed` lane runs it. |
| N848's script | As strict. It takes only a complete count, and fails if it gets none. |
| `go test -timeout 90m` | No assertion changed. It equals CI's own limit, so CI would cut off a hung test before Go printed its stacks. |

## Leads

The fixes of X206, X150, N2221, X113 and X129 were only read by the time of this report.

- Only a command that waits asks for equal shares, and each new warming first goes back to shares by speed.
- `isWhole` reads all of a neighbouring image, however large, and prints nothing meanwhile.
