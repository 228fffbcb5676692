# N3841: a script could not unmount the store of an origin that it had killed

## Who found it

A model that ran ten scripts at once on two cores.

## How it showed

`restores/remount-and-move-need-no-operator` failed in its set-up, once. It had killed the origin and waited for its end, and `umount` said that the target was busy.

## Cause

Inferred. An origin maps its packs, and a process that reads another's entries in `/proc` holds that one's memory or files for a moment, even past its end. `publish` and `pgrep` do that in other scripts.
It did not come again in about 500 kills, most of them beside such readers.

## Fix

The four scripts of `log` and `restores` that unmount a daemon's folder wait until that works, as several others did already. The unmount is set-up, and nothing is judged by it.
