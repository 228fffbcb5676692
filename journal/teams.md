# Keeping teams from each other's images

## The problem

The key that every job holds could export any team's committed disk. Checking names is not enough. Pieces are shared among images and are asked for by hash, so a changed client
could fetch an image by its digest, or bind that digest under a name of its own and then read it as any owner would.

## The options

| Option | Verdict |
|---|---|
| A store for each team | Not built. Common bases would be stored, sent and cached once for each team |
| Encrypt each team's pieces | Not built, for the same reason. A LUKS image took 269 MB at each release, against 61 |
| Allow a piece only if one of the key's images uses it | Not built. Each request would need that image's whole index, and it does nothing about a binding that takes over a digest |
| Make a team upload every byte | Not built. A commit or a next release would cost what the whole image costs |
| **Treat a piece's hash as the right to it, and guard only root pages** | Chosen |

A hash of 256 bits is known only to someone who has had the piece, or the page that lists it. The one exception is the digest, which is printed everywhere. So an origin refuses a team
the pages whose names are other images' digests, removed ones included. It also walks the index of each image that a team adds, and refuses one that has such a page anywhere.
That includes a leaf which lists it as *data*, since a host would decode it for the guest.

Four things give hashes away, and are closed to teams: plans for recipes, which name a whole piece to a caller who knows one block of it; links to hosts, which do not know whose a piece is;
the pieces for which a node's `status` says that it waits; and an origin's pulls from early publishers, which [a test found](testing/teams.md).

## Two teams with the same bytes

Both may publish one public image, and an unchanged commit has its base's digest. So a team must be able to show that it has a root page.

My first design had the command send a second hash of each page. It failed its first real test, since the command never hands over a page that the origins already have. But it always
*asks* for that page by its content's hash, which the name does not give. The origin now notes those questions in the lease. That needs no change to the protocol or the command, so jobs of 0.6.0 go on committing.

A commit also looks up its base, which is usually outside a contributor's prefix. Another's name therefore counts as a removed one in that call, whether it exists or not. A commit already went on from a removed base.

## On a host

`--group-prefix` goes by the groups that the kernel reports for the socket's peer. Once it is set, a user in none of its groups gets nothing. The opposite rule would have let a user gain by leaving a group.

## What remains

An origin that has an upload's pieces, but has not yet heard of its name, does not know that page as a root. That lasts milliseconds, or as long as the origin is cut off from the log.
The same goes for the pieces of a publish that never got its name, whose digest is not printed.

A team that has a common base can publish exactly the bytes of one of its leaves. That page is then a root, and another team's commit that keeps the leaf is refused, since the command never had the page.
This is N3722, which `keys/team-commits-beside-anothers-slice` shows. It stays open, since no simple rule was safe:

| Option | Why it was not built |
|---|---|
| Guard no page that is also a leaf of an older image | A team's own slice of its own image could then be read by its digest |
| Let the command show the base's root, and admit every page below that | The root's bytes can be guessed by one who knows the guarded digest and the other rows, such as those of a public kernel in a part |
| Refuse the slice | It can be published before the base, and an honest image can be a leaf of another's |
| Show every kept leaf | Each commit would read its base's whole index, where it now reads the leaves that changed |
| After the refusal, commit the whole disk as data | Its pieces would be cut anew, and give another digest. A repeat of that commit would then be told that its name is taken |
| Have the origin name the refused leaves, and the node open those for the command | It is safe, and would be the fix. It needs a new reply from origins, a new request to nodes, and a second pass of the commit |
