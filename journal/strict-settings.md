# Settings that cannot be meant

## The problem

`keygen --from farm.key --role "$ROLE"` with the variable unset wrote the farm's own secret under the narrow key's name, and exited 0.
`--tag ""` promoted nothing, `--tag a --tag b` dropped `a`, and `--overlay-limit 20` gave a guest 20 bytes. Three flags had been cured
one at a time, each by a pointer type and a check of its own, so every new flag began with the fault.

## Options

| Option | Verdict |
|---|---|
| Check each flag after parsing | Cannot tell an empty string from none, unless every flag is a pointer. The parser has by then dropped the empty end of `a,`. |
| Scan the arguments, the environment and the file before parsing | Three readers, each of which must know which flags take values. |
| Wrap every flag's mapper | Chosen. All three sources pass through it, with the text as it was written. A test walks the model, so it covers later flags too. |

Repeats and empty arguments exist only on the command line, and are found in the parser's path.

## What had to stay

- `--origins=` was documented, to make `publish --store` ask nobody. It cannot be told from `--origins=$UNSET`, so it became `none`.
  `peers = []` is refused too: that is what a template writes for a missing group, and an origin without peers can begin a new farm.
- The first rule for sizes was a unit below 1 MiB, and never under 4 KiB. That was wrong twice. `publish --size` takes the output of
  `stat`, and is compared with the image anyway. And `--background-rate 1B/s` is how tests stop placement.
- 0 still lifts `overlay-limit` and `background-rate`, since nothing else can undo the config file's.
- The lab gave its daemons defaults and then overrides, and relied on the last one winning. It now drops the earlier one itself.

## The upgrade

`SWARMBOOT_RACK=` in `/etc/default/swarmboot` used to work. Restarting that node into a refusal would take its guests' disks away.
Searching the files for empty values would miss drop-ins and sizes. So the package runs the new program with the running daemon's own
arguments and environment and `--check-settings`, and leaves the old daemon alone if that exits 2. It does not see a variable that
was added since the daemon started.

## Files as people save them

Of 28 generated variants of a config file and 18 of each of two key files, none was misread. One refusal had a wrong cause: the TOML
library calls a no-break space `'Â'`. Syntax errors now quote their line, with such characters escaped.
