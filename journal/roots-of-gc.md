# The roots of gc

## The problem

`gc` knew of hosts' disks and of tags. Exports, standalone runs, `publish --base` and `tag --back` each came later, and each could lose its
image: [X114](bugs/X114-gc-frees-image-under-reader.md), [N1520](bugs/N1520-gc-frees-base-of-running-publish.md),
[N1619](bugs/N1619-repeat-needs-removed-base.md) and [N1524](bugs/N1524-gc-removes-target-of-rollback.md).

## The choice

Retention and the sweep ask one set of roots. What must outlive a process is in the log: tags, their way back, promised tags and the bases
of unfinished publishes. What lives only as long as a process is a *hold*: an open request to each origin, which the origin reports when
`gc` calls the roll.

An origin notes a hold first, and then checks that the name is live. `gc` has each origin apply the removals first, and then list its holds.
So one of the two sees the other, and one origin's grant is enough.

A client that is done says so. A request that only breaks off counts for another hour, since a laptop sleeps and links fail, and an origin
drops a silent connection after 7 s. An origin that restarts has no holds until the clients call again, and the trash's grace covers that.

A reader's key could hold every release for ever. So only 16 of a key's holds keep a name from retention, the others keep just the data, and
a key that holds 16 removed images gets no further one. The store then keeps at most those 32 and what was live at that time, and `gc` names
the key to revoke.

## What lost

None of these was built.

- Make each reader a host. It would need an identity on disk, readers could write to the log, and every killed export would need a `forget`.
- Put holds in the log. An export would need a majority, which an attach by name does not.
- Limit a hold's age. Any limit is either too short for somebody's VM, or too long to protect the store.
- Keep every removed image for a fixed time. It costs room on every farm, and still ends under a long job.
