# Where the time goes, after the work on publishing and on dense hosts

## The question, written before any machine was borrowed

[The first table](where-the-time-goes.md) had a whole wait of 21 to 26 s on the brief's farm, half of it the publish. Since then the rereading has been dealt between the origins, the publisher
reads its file once, a small flush takes one sync, and the node's workers follow the work. What is the whole wait now, and what decides it? One machine of 32 cores cannot say, for the same
reason as before, so the farm again has 400 hosts on 200 machines.

## The second question, written after the first run and before its own

On 400 hosts the boots were slower than in the first table, and the publisher still spent half of its time in the kernel. The two tables come from different machines, so they cannot say whether the builds
differ. Does a host boot more slowly than under 7247799c, and what does the publisher's kernel do? Neither showed on one machine, so both may come from small VMs and real round trips.
One rack of 20 hosts on ten machines, with the builds in turn, is the smallest farm that has those.
