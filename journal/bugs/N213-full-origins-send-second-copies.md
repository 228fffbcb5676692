# N213: origins with very slow links send a piece several times

## Who found it

A model tester, working on the core.

## How it shows

24 guests on 24 hosts miss the same 16 MiB. With origins of 8 Mb/s each, pieces leave them about three times, on 352526e too.
After the first fix of [N71](N71-slow-host-delays-others.md) that also happened at 20 Mb/s, where 352526e sends each once.

## Cause

After 400 ms every waiting host may insist on a copy of its own. It judges the origin by its own link, which is idle, and whose
ping passes the others' queues.

## State

Narrowed, and open. `hearsay` believes the wait that most relays tell of, if they are more than may have failed. At 20 Mb/s that
gave 1.13, 2.16, 1.21 and 1.08 copies, against 2.9 to 3.0 before and 1.00 on 352526e. So part of the regression is left; it was
kept because N71 made reads late under a fault that the promise lists, while these origins are far below the sizing rule.
`test/known/n213-*.sh` shows it at 8 Mb/s. The scenario `relays-tell-of-queues` fails without the rule.

## What was tried

Copies at 20 Mb/s, in two or three runs each. The longest wait that any relay tells of, for at most 800 ms and only while the host
has had no piece of its own from that origin: 2.2 to 2.5. The same with no limit: 1.6. The middle of three or more relays'
averages: 1.3 to 1.9, and 1.3 if pieces that a relay had cached are left out. Letting an average fall by a quarter and not a half
gave 1.07, but a sound delegate would then pass on a slow root's wait for too long.

Not tried: the origin refuses a second copy of a piece that it is still sending, or states its queue in its pongs. Its backlog is
mostly in the kernel's buffers, so that needs receipts for demand.
