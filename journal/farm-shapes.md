# Uneven farms in the lab

Every storm that the lab could run had equal hosts on a flat network, and one image. A study with a rig of its own then showed that one slow host, or a second site, doubled or tripled everybody's boots.
Neither the lab, the simulator nor the history check could have seen that.

## One description

`lab/shape` turns flags into a list of machines, racks, sites and timed steps. `lab storm` builds that from namespaces, and `lab simulate` from queues. Before, the simulator had one fixed fault, `--fail`.
That flag stays, since this journal's commands use it, and so do the two meanings of `--origin-mbit`: all origins together in a storm, and each one in the simulator.

A percentage draws other hosts for links, faults, empty hosts and late ones. With one draw, the tenth that was killed would always have been among the slow quarter.

## The real network

Each far site, and each rack with a limited uplink, has a router in a namespace of its own. The study's rig had one router with a routing table for each group. A tree needs only plain routes, and its devices count what crosses.

The test machine's kernel has no netem. So a link with delay is two TUN devices, between which the lab's process carries offloaded packets whole. A busy lab therefore adds jitter. The thread that makes a device must return from its
namespace and live on, since daemons are told to die with the thread that started them.

## The simulated network

A shared link queues fairly by connection, and holds back a writer that has 64 KiB waiting there. One queue in order of arrival would be simpler, and was not built: with 30 connections on 180 Mb/s a ping would wait 85 ms,
where the real lab's queue holds 20. Fair queueing errs the other way, by up to those 20 ms. No uneven simulated storm has been fitted to a real one.

Scheduled faults reach the roster: after 50 ms for a kill, and after 7 s for silence. A cut group still reaches itself, so a site with an origin boots while it is cut off.

## The large farm

The command is in [the manual](../internal/lab/README.md#a-simulated-storm): 1,000 hosts at three sites, 17,613 guests and eight images of 80 GB. With boots of a twentieth of the size, bf64510 took 231 s of a busy core and 10.9 GB.
The slowest boot took 2.58 s, on an empty slow host at a far site, and the slowest read 249 ms. Boots of a fifth of the size were stopped unfinished after 659 s of processor time, at 17.9 GB, and those of full size were not run. In a profile of a tenth of that farm, 40% of the time went to following the guests' reads through
the index and the prefetch policy, so the cost grows with the reads.

## The history check

Its main farm now has two sites and links of three rates, sized by promise 4. The first run found a crash: when all hosts of one site were down, the nodes of the other panicked in an election with no candidates.
`TestASiteWhoseHostsAreAllDownHarmsNoOther` covers the fix. The check then passed on 16 busy cores and on 2, where the slowest reads with a deadline took 1.13 and 1.06 s.

It is no longer than before. Side by side with seed 7, on 16 heavily oversubscribed cores, the uneven farm passed in 385 s and the even one took 383. That run of the even farm failed promise 4 with a read of 3.2 s,
during a clone and two full disks. The cause was not looked for.
