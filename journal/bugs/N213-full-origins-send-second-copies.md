# N213: origins with very slow links send a piece several times

## Who found it

A model tester, working on the core.

## How it shows

24 guests on 24 hosts miss the same 16 MiB. With origins of 8 Mb/s each, pieces leave them about three times, on 352526e too.
After the first fix of [N71](N71-slow-host-delays-others.md) that also happened at 20 Mb/s, where 352526e sends each once.

## Cause

The origin wrote to all its connections at once, its link dropped packets, and connections stood still for seconds. Hosts took that for a
fault, and asked the other origin or insisted. A host's first burst of guesses made it worse.

## Fix

The origin keeps little waiting for its network card, as in [X28](X28-origins-links-need-slack.md), and hosts begin with less, as in
[N209](N209-relaying-breaks-sizing-rule.md). Pieces now leave 1.08 to 1.12 times at 8 Mb/s, in three runs, and 1.00 times at 20 Mb/s, in two.
The hosts' part alone gave 1.91 at 8 Mb/s. A bottleneck beyond the origin's card was not measured.

## Tests

`test/known/fixed/n213-*.sh`, and `link/uplink_test.go`.

## Cost

See X28.

## What was tried

Copies at 20 Mb/s, in two or three runs each. The longest wait that any relay tells of, for at most 800 ms and only while the host
has had no piece of its own from that origin: 2.2 to 2.5. The same with no limit: 1.6. The middle of three or more relays'
averages: 1.3 to 1.9, and 1.3 if pieces that a relay had cached are left out. Letting an average fall by a quarter and not a half
gave 1.07, but a sound delegate would then pass on a slow root's wait for too long.

## It came back

The script later failed once in CI. The pacer took dropped pieces for sent ones, and emptied its queue into the sockets: see [dropping-cards](../dropping-cards.md).
