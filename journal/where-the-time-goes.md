# Where the time goes

## The question, written before any machine was borrowed

[The earlier runs](whole-wait.md) on 400 hosts gave the whole wait and its two halves, but not what the machines did meanwhile, and they left the slowest
machines out. Before the next speed work is chosen: in a next release's whole wait on the brief's farm, at 0.6.0 (7247799c), what are the publisher, the origins and the
hosts busy with or waiting for, and why are the last hosts last? One machine of 32 cores cannot say, since 40 hosts' guests fill it, and then everything waits for
a processor. The question is about the full size and its tail, so the smallest farm that answers it has 400 hosts: 200 machines of two hosts each.
