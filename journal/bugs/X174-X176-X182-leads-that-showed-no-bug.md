# X174, X176 and X182: leads that showed no bug

Earlier model testers left these as leads.

| Lead | What was done | What it showed |
|---|---|---|
| X174: a job that leaves a loop of brief clients may pass | 80 such jobs, eight at a time on four busy cores | All exited 1 |
| X176: a failed write may be replayed in place of the next | Only the code was read | [N427](N427-failed-write-read-in-place-of-next.md)'s fix has since covered both forms. A record whose receipt fails keeps its place, and a cut leaves a byte, so the next start syncs it too |
| X182: a crash just after a clean close may get a disk refused | ext4 was shut down without its journal just after the node had stopped, under a live guest | The disk was served. [The watermark](X102-older-folder-is-served.md) now outweighs a receipt that comes back |
| X182: an old receipt on Btrfs may get a sound disk refused | A kill and a clean new mounting, and then a copy of the device taken under an unflushed write | The first was served. The second was refused, and did lack that write |
| X182: a device may go while the node lists partitions | Not tried | That list is read only if `/sys/dev/block` is hidden |
