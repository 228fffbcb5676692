# N400: crawling hosts in one rack made its reads late

## Who found it

A model tester, working on the core. 352526e has it too.

## How it showed

Three of 30 hosts, all in one rack of five, receive at 2 Mb/s. Two thirds of the reads on a healthy host of that rack took 2 to 4.4 s.

## Cause

Pieces that waited out their deadlines at the crawling relays held the guest's room, and shrank it.

## Fix, tests and cost

Those of [N210](N210-one-slower-link-delays-its-rack.md). The tester then measured a worst read of 0.96 s.
[N405](N405-crawling-rack-and-origin.md) is what is left.
