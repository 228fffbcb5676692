# Testing the fixes of files and of the libvirt hook

The tester was a model that had not written them. It ran the real programs on Linux 7.3, with libvirt 9.0. Each case below ran once.

## Finds

All five are fixed, and have files in [bugs](../bugs).

| ID | Kind | Find |
|---|---|---|
| N2250 | Lost data | An exit during a pause of the node lost stores to a mapping. X133's fix caused that |
| N2251 | Wrong answer | A mapping stayed old after the node's upgrade from 0.5.0 |
| N2252 | Refusal | The config file's `size` refused a restore |
| N2253 | Leak | A typo in the config file left a stopped domain's disk |
| N2254 | Wrong answer | A guest was restored onto a disk that another boot had changed |

## What held

- A busy mapping followed 596 changes through the file (plain, AIO, io_uring and zeroing), and 98 rounds of changes through the socket.
- `msync` outlasted a paused node. A job with a mapping passed and committed although it ended while its node was dead.
- A saved guest came back with its writes after an upgrade from 0.5.0, a new boot ID, a drain, a commit, the removal of its image, a
  default `ttl`, a keep and a resume, a cut file, and a restore that met a paused node. It did so under a node of 0.5.0 and under that
  release's hook script too. After `--fresh` it was refused.
- A failed save, a killed libvirtd, and a QEMU that died while libvirtd was down left no disk behind.
- The hook of 0.5.0 started and stopped a domain on today's node.

## Changed tests

f0147d4d only follows a new signature in `TestAnInterruptGetsNoReply`, which is as strict as before.

## Leads

- A save to a file server whose clock is behind may look older than itself, and be refused until it is touched.
- A job without `--commit` that ends while its node is dead warns of `cut_off`, although it had closed its file. It exits 0.
- A revert that the hook refuses may give up a saved guest first, as a plain start does.
- Killed and stopped file servers were tried only through the existing scripts.
