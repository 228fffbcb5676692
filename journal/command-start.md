# What a command costs before it does anything

Every guest pays for an `attach` and a `detach`, or for a `run`. At bd3661c each of the first two took 18 to 20 ms of processor time, so a host with 200 guests spent 4 s of a core on starting them.
`run` took 51 ms, because its two helpers are the same program. The aim was a third. **It is missed: commands take 0.53 to 0.59, and `run` 0.66.**

`go run ./bench/start BUILD...` gives the figures: medians of 31, in ms of user and system time, with the builds in turn on 8 quiet cores of a VM. The job is `true`, in a PID namespace of its own,
since `run` searches all of `/proc` after a job that never used its disk.

## Where the time went

The first guess was the lab's initialisers, and the plan was to move the lab into a second program. `GODEBUG=inittrace=1` showed none of the lab's packages among the costly ones. `perf` gave 41% to
kong, nearly all for building the parser of every command, and 18% to all initialisers together. Most of the rest is the kernel's: exec, page faults, threads and exit.

## Each step

| Step | `status` | `attach` | `detach` | `run` | Kept |
|---|---|---|---|---|---|
| bd3661c | 19.9 | 20.3 | 18.9 | 53.1 | |
| Before this work | 21.5 | 21.8 | 22.0 | 60.2 | |
| 1. Only the chosen command's parser (f35fb8f) | 12.3 | 12.9 | 12.6 | 47.2 | Yes |
| 2. And regular expressions at their first use (d7ccbc7) | 11.5 | 12.5 | 12.1 | 43.5 | Yes |
| 2, with the lab left out of the build | 11.6 | 12.4 | 12.2 | 42.5 | No |
| 2, static and stripped, as a release is | 11.2 | 12.1 | 11.8 | 42.7 | |
| *Step 2 in a second series* | 11.2 | 12.0 | 11.2 | 40.5 | |
| 3. And one processor from `Main` on, except for `run` | 10.0 | 10.4 | 10.2 | 40.9 | Yes |
| One processor from before the libraries' initialisers, helpers too (c7ac427) | 9.7 | 10.4 | 9.8 | 35.6 | No |
| That, and 1.5 MB of heap mapped by one `madvise` | 9.8 | 10.5 | 10.4 | 36.5 | No |
| 2, with `GOMAXPROCS=1` in the environment: the most that step 3 could gain | 9.4 | 9.8 | 9.5 | 30.2 | For the helpers |

The early initialiser depends on the order in which Go sorts packages, and gained nothing that the simpler step 3 and the helpers' environment do not. The result, c7695ec, in three more series:

| | `status` | `attach` | `detach` | `run` |
|---|---|---|---|---|
| bd3661c | 18.5, 18.2, 19.1 | 18.3, 18.3, 18.5 | 18.2, 18.5, 18.7 | 50.8, 50.9, 52.3 |
| Now | 10.1, 9.8, 10.2 | 10.4, 10.2, 10.9 | 10.4, 9.8, 10.2 | 33.6, 33.2, 34.2 |
| With keys under `[node]` and `[origin]` in a config file: bd3661c; now | 19.5; 11.7 | 19.4; 12.2 | 20.0; 11.7 | 52.6; 36.4 |

A config file is still checked against every command, so each table that has keys costs its command's parser.

## The floor, and why there is one program

By `perf stat`, 100 runs each on the same cores:

| Program | ms | With `GOMAXPROCS=1` |
|---|---|---|
| An empty Go program | 2.6 | 1.9 |
| One that only imports `net/http` | 4.4 | 3.5 |
| One that only tries `nodeapi.Client.Status`, with no flags, config file, log or signals, and no node to answer | 7.4 | 6.3 |
| Step 2's `version` | 11.4 | |

A third is 6.1 to 6.7 ms. So even a second program for just these commands would have used all of that before it parsed a flag, and by estimate would reach 0.4 to 0.45. It would also break
`go install ./cmd/swarmboot` and every script that copies one file. Leaving out only the lab gains nothing. So there is still one program.

A quarter of what is left is libraries' initialisers, none over 3%: cpuid, oras, procfs, snappy's CRC table, go-digest, go-fuse and protobuf. Reaching a third would take a client with neither those
nor `net/http`. Software that starts hundreds of guests can call the node's socket itself.

## The floor of this program

Later trials asked what any change inside the one program could gain. These are ms for `attach --check-settings`, by `perf stat`, in three series of 40 runs:

| Build | ms |
|---|---|
| bd3661c | 15.1, 16.1, 18.6 |
| Today's | 10.4, 9.5, 9.0 |
| It grows its stack once, at the start of `main`; not kept | 9.7, 9.1, 13.5 |
| It exits at the start of `main` | 9.6, 11.7, 7.6 |
| It exits in the earliest initialiser that can make a system call | 4.2, 5.1, 5.1 |

So loading the program and starting Go's runtime take 0.3 of bd3661c's time, and leave nothing of a third for the command. A shortcut in that initialiser could not use even `os`,
and so would need a second parser for flags, variables and the config file. It was not built.
