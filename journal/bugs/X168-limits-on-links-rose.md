# X168: the limits on a host's links rose

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

No promise was hidden, and the changes stay. The old numbers described equal ranges, which [slots](../slots.md) replaced on purpose. The tests are looser for small farms, and the manual promises no number of links.

- What matters is that links do not grow with the farm. One limit of 74 now holds from 400 to 10,000 hosts, where the old ones rose from 38 to 110.
- The simulator's 101 is for 200 hosts, so links to everyone would still fail it. Its 82 among 100 hosts says little.
- A route must still begin with a neighbour, so a read in a sound farm waits for no handshake. Later hosts are dialled after a fault, and the tests of faults hold that to the same 2 s.
- "Most delegates use one origin" was an aid to speed, and is no longer true. `TestOriginsShareTheKeysEqually` and `TestPieceEntersEachRackOnce` hold the traffic.
