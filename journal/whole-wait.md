# The whole wait on separate machines

## The questions, written before any machine was borrowed

No figure so far has the publish and the storm in one run at the main job's size. On one machine of 32 cores, 40 hosts' guests fill the processors, so a
warm boot takes 7 s where it thinks for 3, and the publisher, the origins and the hosts take cores from each other. These questions need machines of their own:

1. With a 30 GB image, and cores for everyone, what does the wait consist of? That does not depend on the number of hosts, so 40 hosts answer it.
2. What does 400 hosts add to it, for a next release and for a first image, beside bd3661c? The targets are 10 s and 70 s.
3. What do a tenth of the hosts and an origin cost, if they die at the peak?
4. Do 1,000 nodes keep reads under 2 s when they have processors?

`bench/machines.sh` is the method. Every guest calls `attach` at the moment when the publish begins, so the slowest boot is the whole wait.
