# N3740: a lookup waited for an origin's hung device

To say whether an image has parts, an origin read its root page during the first lookup after its start. If its device hung, no host could attach that image,
although other hosts held all of it. `reads/finds-holder-beside-hung-origin` failed 12 times of 12, and each dump showed the lookup in that read.

| Option | Verdict |
|---|---|
| After a wait, say that there are no parts | Wrong. A job would get a snapshot's disk without its memory |
| After a wait, say that it is unknown | A host gives an unknown root page only 0.5 s, and then goes on without parts |
| Keep the fact in the image's record | It changes a stored format |
| **After 100 ms, say that there may be parts** | Chosen. The host then gets the root page from the swarm, as its first read would have, and the page decides |

The read goes on, once for each image, and later lookups use its result. A program of 0.6.0 still waits for the device, since it must be refused an image with parts, and only such an image.
