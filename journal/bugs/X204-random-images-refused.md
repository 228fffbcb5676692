# X204: five random images were refused although `qemu-img convert` wrote an output

**No bug.** A model that tested publishing left this lead. Its generator ignored the exit code of `qemu-img convert`, and took a partial output for the disk.

The generator was run again on 0.5.0, with that code recorded. Exactly the same five images were refused, and this release refuses them too:

| Seed and file system | Image | Offset of the refusal | `qemu-img convert` | `qemu-img check` |
|---|---|---|---|---|
| 2, Btrfs | 712 | 1441792 | I/O error at that offset | A cluster is used twice |
| 2, Btrfs | 713 and 715, which derive from it | 1441792 | The same | The same |
| 2, Btrfs | 714, an overlay on it | 1441792, in the backing file | The same | Clean, since it skips the backing file |
| 1, XFS | 2180 | 1310720 | I/O error at that offset | Clean |

So QEMU cannot read those bytes either, and each refusal is right. Only QEMU's own tools had written the files.
