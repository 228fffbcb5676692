# Following the manual of 0.7.0

A model that had written none of the manual followed it literally, at 11f9706d, and then read it as an editor. Its test of the guide to
the code is in [finding-the-rooms](finding-the-rooms.md#a-third-reader).

## The set-up

Five machines were namespaces on one bridge, each with overlays on `/etc`, `/usr`, `/var` and `/home`, and an ordinary user with `sudo`.
`apt` installed the package that `packaging/release` had built in a fresh clone. They had no systemd, so a script ran each unit's command with the
unit's user, folder and variables. Guests ran under emulation, and SeaweedFS was the S3 server. Only root may open `/dev/fuse` there, so
resumes and parts ran under `sudo`.

| Followed | Result |
|---|---|
| The README, from a `file://` clone: install, demo, and the five commands | Worked. The guest reached its prompt |
| The deployment page, with two origins, a witness and two hosts | Worked, apart from KVM |
| Snapshots: make one, resume it on the other host, `--boot`, a wrong size of memory, a taken name, and the example pipeline | Worked |
| S3: a lone origin's backup, a publish, a backup by hand, and a restore after the store was deleted | Three commands failed as printed. The restored image was identical |
| Builders, a pipe, parts, `export`, teams' keys and groups, `warm`, `verify`, a backup in a folder, and uninstalling | One command failed as printed |
| The Kubernetes page | Only read beside the manifests, and rendered with `kubectl kustomize` |

Every flag that the manual names is in the commands' help or belongs to another program. Every link and anchor resolves.

## What was mended

| Where | What happened | Now |
|---|---|---|
| The manifests | The node's pod requested 256 MiB, while the node took an eighth of the host. The page left the repair to the reader | It requests 2 GiB, and the node takes its budget from that request, so the two cannot differ |
| Kubernetes | It did not say where to make a snapshot, which the node's pod cannot do, or that the example has no KVM | It says both |
| S3 | `publish` had no `--key`, and exited 2. `backup` ran as a user who cannot read the store. `restore --list` lacked `--from` | The commands are whole |
| S3, deploying | "Add" a table that the packaged config file already has | The text says to replace the file, and to use the table |
| Deploying | `-enable-kvm` failed for a user who cannot open `/dev/kvm`. Nothing named `fuse3`, or said how to leave the guest's console | All three are stated |
| Snapshots | A resumed guest printed nothing, and looked hung. The page did not say what `rc5` must print | Both are stated |
| Snapshots, limits | A snapshot has three parts of its own, and the manual said two | Three, with their names |
| Publishing, examples | `mke2fs` and `mkfs.ext4` are not on an ordinary user's `PATH` in Debian | They have their paths |
| Teams | The node does not start if `group-prefix` names a group that does not exist, although `--check-settings` passes | The page says that the groups must exist. The check is unchanged |
| Packaging | A step named a lane of CI that is gone. `MAINTAINER='NAME <EMAIL>'`, typed as it stands, failed `packaging/check` | Both steps are rewritten |

Notes on farms of mixed releases stood on three pages, and are now one table in the changelog. Its upgrade from 0.6.0 was prose, and is now seven steps.
The commands and flags that are new since 0.6.0 were compared with it through both programs' help.

A fixed budget beside a fixed request was the other option for the pod. It lost because the two numbers would stand in two files. The cost of
either is that a host with over 16 GiB gives the node less than the package would, until its operator raises the request.

## Files as users save them

Of 23 variants of the config file, 18 were read alike. Four were refused with the line or the setting named: line ends of CR alone, a Markdown
fence, a no-break space, and an empty value. The last was an empty file, which sets nothing. Of 11 variants of a key file, 10 worked, and the empty one was refused by name.

## The release's checks

`packaging/check` passed.

`packaging/check-upgrade` from 0.6.0 **passed at the third try**. In the first two, its six emulated machines had two cores, which other work shared.

1. The first run failed while it was still deploying 0.6.0, with `http2: client connection lost` from an origin. Tests ran on the same cores, so
   starvation is the likely cause, which was not proven.
2. The second, with the package of 43736964, was stopped for lack of time after 38 minutes, with no failure. It had upgraded both origins, one host
   and the witness. After each, the three guests went on, both hosts attached by name and by tag, `images --check` passed, and both releases'
   commands moved a tag. It had not come to its comparison of the guests' bytes, its crash of a node, or its new host.
3. The third had six cores and the package of af18cd10, and passed in 26 minutes. Its three guests made 4,798 writes and 9,596 reads with no error.

`.ci/run kubelet` passed at 29c03417, which has the changed manifest.

## Not tried

KVM, Amazon's S3, a resume by an ordinary user, libvirt, the arm64 package beyond building it, and the
README's full run of the tests, whose stated time was not measured again.
