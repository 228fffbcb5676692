# A second reading of the last fixes of 0.7.0, and a search for needless code

A model that wrote none of them read the fixes of N3680, N3720, N3721, N3730 to N3735, N3740 and N3741, and tried some of them on real farms.
The machine was crowded, so no time here is a measurement.

## What broke

**[N4000](../bugs/N4000-slow-dropper-frees-writer-early.md), fixed.** The last change to the dropper took one that was still starting for a process that is out of sight.
A buffered write could then be answered before its stale pages had gone. This was found by reading.

**No test of contributors or teams needed the check of a binding's own name.** The contributor's test was changed when a lookup outside the prefix began to answer as for a removed name.
It is as strict as before: with the checks of the name taken out, it fails. But it meets its refusal when the upload is checked, and not at the binding.
With only the binding's check taken out, those tests all passed, and a contributor could bind any name.
The product was right. `TestAContributorBindsItsCheckedUploadToNoNameOutsideItsPrefix` now fails without that check.

**An entry of this journal had been overwritten** by another of the same name. It is back as [chance-first-uploads](chance-first-uploads.md).

## What held

| Trial | Result |
|---|---|
| A farm of 0.6.0 with a written disk, upgraded one member at a time | An image with parts was refused while an origin was old, and then to the old node. The disk kept its write |
| Buffered writes, direct writes and stores to one `--file`, through three kills each of the node, the file's server and an origin, and three runs of `gc` | The cache and the disk agreed after each of 1,301 rounds, and of 1,098 with the fix of N4000. The commit had the same bytes |
| `rm`, `gc`, `backup`, and a restore of both origins from that backup | A new host got the part, and the commit exported whole |
| `cp -a`, `tar --xattrs`, `getcap` and Python's `copy2` on a shared file, which claims to have capabilities (N3734) | All exited 0, and the two copies were equal to the part |
| The packs of one of two origins zeroed (N3741) | A job got its part, and a plain image read right. The origin mended itself. In an earlier run with one pack zeroed, `gc` came before the repair, and deleted nothing |

N3680, N3730 to N3732, N3735 and N3740 were only read.

Two costs of N3741 remain. Both need a root page that an origin has lost, and neither gave a wrong byte.

- If no machine has that page, `attach` now waits for it, where 0.6.0 attached and the guest's first read waited. It prints nothing, but `status` shows the wait. It was ended after 50 s.
- A node of 0.6.0 is not refused an image with parts by that origin. It attaches the image, whose index it cannot read.

## N3722 stays open

The only safe fix needs new messages between the command, the origins and the node. A second pass that reads the whole disk would need none, but would spoil the repeat of a commit.
[The options](../teams.md#what-remains) now include it.

## Needless code

`internal` has grown from 98,569 to 121,078 lines of Go since 0.6.0, tests included. Little of that could go.

| Search | Found |
|---|---|
| `deadcode` from the two programs | One function, `workload.Small`, which five packages' tests share |
| `deadcode -test` | Only `test/history/powercut`, which the history check patches into its build |
| Names that occur once outside tests | Interfaces' methods, formats' fields, and a few small methods for tests |
| Runs of five like lines, without imports or tests | 131 pairs, of which 127 are alike only in shape, such as blocks of constants |
| Comments that name an earlier release or a bug | None keeps a diary. The code for old programs is what [old-programs](../old-programs.md) allows |
| Packages without a `doc.go` | The large ones with states explain them in their package comment, or name the package that does |

The packages `snapshot`, `kube`, `offsite`, `bucket`, `shares`, `sharefs` and `libvirt` were read whole, and most new files of `job` and `diskfile`.
The new files of `image/store`, `image/source` and the origin's other parts had only the searches above.

Four places made a file in memory, and now call `vfs.MemoryFile`. `restore` and `verify` share the lookup of an origin's store. `snapshot/machine.go` had three jobs, and is now three files.
Three places receive descriptors from a socket in like ways. They were left alone, since each treats a missing descriptor differently.

## Switches that are off

Every flag of the two programs outside the lab, every variable that they read, the volumes' attributes and the tests' flags were listed. These lacked their explanation, and now have it:

- `backup --unconfirmed` and `--reuse`, `detach --force`, `revoke --force`, `gc --grace 0` and `images --check`;
- `keygen --prefix` and `--expires`, `origin --site`, `node --pprof` and `--cpu-profile`, and `replay --power-loss`;
- a volume's `staleOK` and `overlayLimit`, which point to their flags;
- the tests' `-soak`, `-harsh` and `-switch-off`.

A flag that chooses what a command does, such as `--fresh`, or that describes a lab's storm, trades nothing, and has only its help.
