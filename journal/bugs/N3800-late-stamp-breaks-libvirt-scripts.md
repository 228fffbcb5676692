# N3800: a stamp that arrives late breaks the scripts of libvirt

## How it showed

`libvirt/refuses-copy-of-unrecorded-snapshots-memory` failed once in CI, after passing every run on the machine on which it was written. CI's summary had only the script's name.
That was itself a clue: the summary repeated the output of a script that ends with `wrong`, so this one had ended as a broken set-up.

## Cause

The hook asks for a stamp twice at each start, through a `virsh` that it cannot wait for. The scripts went on as soon as `virsh start` had returned.
If the second request arrived between the snapshot and the save, the two files had different stamps. The hook then refused the snapshot's file, rightly, but for its stamp and not for its time, and the script took the other message for a broken set-up.
Holding that request back until the snapshot's file existed gave exactly this failure. CI's own output is lost, so that it was this race is inferred.

Ten scripts had a second race of the same kind. They save straight after a start, and if both requests come later than that, the file has no stamp and its restore is refused until an operator vouches for it.

A third was found by measuring. The snapshot's file was only 72 ms older than the save's, and the hook lets a file's time lag by 20 ms, since the kernel's clock for files is coarse. A faster machine could have closed that gap.
Taking the 20 ms out would refuse sound saves whenever that clock stalls, so they stay, and the manual now states them.

## Fix

In the scripts, `virsh` returns only once the hook's requests have ended, and a snapshot is followed by more than 20 ms. What they assert is unchanged. All 16 pass with each request delayed at random by up to 0.8 s.
The refusal and the manual now name a save at the moment of the start as a way to lose the stamp. CI's summary repeats the output of a broken script too.
