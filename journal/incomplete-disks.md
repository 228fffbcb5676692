# `commit` refuses a disk that may lack a write

A disk's folder was put back from an older copy, and the node knew that a flushed write was missing. `commit` logged a warning, exited 0 and moved
a tag to the old bytes (N2603). `run --commit` already refused such a disk, through a function that each caller passed in, so the API refused nothing.

The node now refuses to list the changes of such a disk, with the code `incomplete`, unless the request allows that. The function and its
plumbing through three packages have gone. The check reads a list that the reply already had, so it costs nothing that can be measured.

## Which trouble counts

| Option | Verdict |
|---|---|
| Only writes that are known to be lost | A guest that was cut off, or whose read failed, may also have left a half-made disk. And after a crash of the host nobody knows |
| All that `run --commit` refuses, which is all but stalls | Chosen, so that there is one rule |

The price is that a disk which was attached during a power loss, or made before 0.6.0, needs the flag although it may be sound.

## How it is overruled

| Option | Verdict |
|---|---|
| `--force` | `detach` reads that from `SWARMBOOT_FORCE` and from the top of the config file, where it would silently overrule every commit |
| A new flag that `[commit]` may set | `run --commit` takes that table's settings, so one line would switch the check off for every job |
| `--allow-incomplete`, only on the command line | Chosen. In `[commit]` it is an error, and it has no variable |

`--commit-on-failure` takes the disk as it is, as before. Its image exists to show what went wrong, and never gets a tag.

The command checks the reply too, because a node of 0.6.0 leaves that to its caller. Such a node refuses a request that has the new field, which at first broke every
`--commit-on-failure` before the node's restart (N2821). The command now sends the field only after a refusal.

A file that died under its guest left the node no trouble to refuse. That was [N2823](bugs/N2823-dead-files-disk-is-committed.md).
