# N1726: a loop device on a file crawls at the limit of dirty pages (open)

## Who found it

A model that tested clients and connectors.

## How it showed

A standalone job in a cgroup with 200 MiB mounts `{file}` and writes a large file there. The disk takes 40 kB/s or less. An ordinary node does the same under a low `vm.dirty_bytes`.

## Cause

The kernel throttles the node's appends to the overlay for the loop device's dirty pages, which only those appends can clean.

## What was tried

- Serving the file without the page cache changed nothing. The dirty pages are those of the file system above it.
- The tester found that `PR_SET_IO_FLUSHER` cures an ordinary node. A build that set it in every process of the program was killed for lack of memory
  in the script's cgroup, in one run, which is worse than the crawl. The call also needs `CAP_SYS_RESOURCE`, which a run without root lacks, and with
  which the packaged node could exceed quotas and take root's reserved blocks.
- A build set the flag on one thread, around each append. The disk then took 5,364 and 7,980 KiB in 10 s in two runs.
  Without it, it took none. It was dropped, since that is still slow, and needs the same capability.

Not tried: appends with `O_DIRECT`, which need no privilege but change the overlay's layout.

## Test

`test/system/files/loop-device-keeps-pace-at-dirty-limit.sh` is expected to fail.
