# N209: relaying takes a share of the link that the sizing rule leaves out

## Who found it

A model tester, working on the core.

## How it shows

Eight hosts each have one guest, with different reads, and links of 7.5 MB/s where the rule asks for 5. With no fault, 13% of
reads take over 2 s, and the worst 3.4 s.

## Cause

A host also receives what it relays for others. The rule was measured with all guests on one host.

## State

Open, and not yet attempted. A host could refuse to relay while its own link is full. `test/known/n209-*.sh` shows it.
