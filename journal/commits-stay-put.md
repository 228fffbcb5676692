# Keeping commits off other hosts, and saying "warm" only when it is true

## A commit is no release

`test/history -harsh -seed 31` failed on promise 3, and [final-check.md](final-check.md) blamed the check. That was half of it. The origins previewed every
upload, so hosts fetched, advertised and served a guest's writes from a `commit` that then failed and bound no name. In
`TestACommittedDiskStaysOffOtherHostsUntilItIsARelease` a bystander took 7 MB of a 24 MiB write in that way.

| Option | Verdict |
|---|---|
| `commit` marks its upload as private | Rejected. An older `commit`, or the next caller who forgets, would leak |
| Preview only what has been confirmed | Rejected. A release is confirmed at its last byte, so nothing would be fetched early |
| **An upload names its audience, and has none by default** | Chosen. An older `publish` loses only its head start |

A commit that did succeed spread too, by four routes. Hosts warmed it as their image's successor. Attaching it took one of a host's four
places. Sixty-four commits pushed the release out of the list that hosts hear, and they then stopped placing it. And a new release could get a commit as its
parent, since the newest of equals wins, so no host followed that release. All four now go by `Record.Commit`, which a tag clears.

The check used to hold every write private for ever. It now learns the pieces of each commit that exits 0, and excuses those alone. A commit that exits 75
excuses nothing, even if its name was bound, because nobody attaches it.

## Warm means on the disk

The placer counted a piece as held once it had arrived. A cache on a small disk evicted it a moment later, and one that could not be written
stayed congested, which idle fetches wait out for ever.

Comparing the share with the free space would have caught the first case only, and only while nothing else fills the disk. So warming ends by
checking that every piece is durable at the same moment, and fetches again up to twice, since a full cache may evict an old piece of the share to
make room for a new one. The free space still bounds what is attempted. A disk that has taken no write for 10 s ends the wait with the system's own error.
