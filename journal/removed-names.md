# Removed names, and attaching from memory

A host attaches an image that it knows even when no origin answers, so that an outage does not stop a farm. A soak of the
history check showed the price: at least 7 of 2,425 VMs were attached to an image that had been removed and collected minutes
before, and got EIO. Their hosts had been checked in all that time, but learned of a removal only by asking for that name.
Reading the code showed a second way: with one origin silent, the lookup timed out and dropped the other's "removed".

| Option | Verdict |
|---|---|
| Never attach from memory | Closes the gap, but nothing boots while the origins are away |
| Need every origin's answer | One dead origin stops all attaches |
| Push removed names, and have hosts keep them | Taken. Not enough alone: a host that is cut off hears nothing |
| Warn when a VM turns out to stand on a collected image | The data is gone by then |
| Treat what hosts remember as holds | `gc --keep-last` would find every image in use |
| A second table, which spares data but does not keep a name alive | Taken |

None of these was timed; they were chosen by what they guarantee. A host drops a name from its report only once the removal
is on its disk, so a restart cannot bring back an image that `gc` has freed. Reports go every second, so attaching from
memory is limited to 16 images: 1 KB a report, where all 256 known ones would take 17 KB. The cost is that a dead host keeps
up to 16 removed images on the origins until `forget`. [One catalogue](catalogue.md) later replaced this.
