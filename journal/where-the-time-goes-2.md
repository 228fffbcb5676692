# Where the time goes, after the work on publishing and on dense hosts

## The question, written before any machine was borrowed

[The first table](where-the-time-goes.md) had a whole wait of 21 to 26 s on the brief's farm, half of it the publish. Since then the rereading has been dealt between the origins, the publisher
reads its file once, a small flush takes one sync, and the node's workers follow the work. What is the whole wait now, and what decides it? One machine of 32 cores cannot say, for the same
reason as before, so the farm again has 400 hosts on 200 machines.
