# Where the time goes: both builds on the same machines

## The question, written before any machine was borrowed

[The last table](where-the-time-goes-2.md) had slower reads on 400 hosts than 7247799c had had, but on other machines, and one rack showed no difference. Is a host of today slower when there are several racks?
And what have the changes to the publisher's reading gained in the whole wait? One machine cannot say, since its hosts share processors with the publisher and have no round trips.
Five racks of 20 hosts, with the builds in turn on the same machines and the full 30 GB, is the smallest farm that has both.
