# Examples that the tests run

A trial of the manual as a new user left three things to guess: what a job's script holds, how a result leaves the guest, and how to get a file from a failed job's disk.
[The examples](../examples/README.md) answer them. `test/e2e/examples_test.go` types the commands of their page, so neither can drift.

## The guest

CI has only Debian's archive, so it cannot fetch a cloud image. `test/linuxguest/build-disk` unpacks cloud-init and what it depends on, about 45 MB, and adds syslinux
and the other tests' kernel. That takes 15 s of a processor, beside CI's other steps. `debootstrap` with systemd was not tried, since such a guest had taken two
minutes to boot under emulation. A short script runs cloud-init's four stages instead, so the tests do not cover systemd's ordering of them.
On two cores, each example took 23 to 44 s, and up to 98 s beside other tests.

## What the real programs showed

- QEMU exits with 0 whatever the guest's test found. The guest writes a tar archive to a blank disk, which needs no network, agent or shared folder.
- `guestfish` needs a kernel in `/boot`. `debugfs` on `{file}` needs none, and fetches only what it reads.
- A failed guest's file system has a journal to replay. A standalone disk takes those writes, and the image stays as it was. `e2fsck` 1.47.0 replays at an offset,
  and then fails because it reopens the file without that offset. I first tested the file system's flag instead, but that is cleared only after the reopening.
- libvirt gives a hook no variables, so the hook's settings must be in `/etc/swarmboot/swarmboot.toml`.

## Other tasks, beside their floors

Three runs each on 8 cores, with all files in memory and one origin on loopback, in seconds:

| Task | 32 MiB | 1 GiB |
|---|---|---|
| A job that overwrites its disk, with `--commit` | 0.24, 0.26, 0.28 | 2.89, 3.05, 2.88 |
| Floor: that job alone | 0.12, 0.11, 0.12 | 1.19, 1.33, 1.23 |
| and `publish` of as many new bytes | 0.12, 0.12, 0.12 | 1.76, 2.04, 1.89 |
| `publish --store` of VMDK | 0.22, 0.23, 0.23 | 4.46, 4.55, 4.37 |
| The same of VHDX | 0.22, 0.23, 0.23 | 3.84, 3.62, 4.03 |
| Floor: the same of raw | 0.13, 0.10, 0.12 | 1.77, 1.70, 1.57 |
| and `qemu-img convert` of VMDK | 0.07, 0.06, 0.07 | 1.51, 1.60, 1.20 |
| or of VHDX | 0.04, 0.04, 0.04 | 0.90, 0.81, 0.75 |

A commit is at its floor. A large VMDK or VHDX takes about 1.3 s more than its two steps, and I did not find out why. [It was a copy](source-times.md#reading-other-hypervisors-images-in-place).
