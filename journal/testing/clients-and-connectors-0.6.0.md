# Clients and connectors, before 0.6.0

A model tested jobs, disks, files, the libvirt hook, `export` and keys on the real programs, with libvirt 9.0. It also wrote the fixes.

## Finds

Each has a file in [bugs](../bugs). All but N2172 are fixed.

| Kind | IDs | Found by |
|---|---|---|
| Lost data | N2160, N2164, N2168, N2170 | Reading the code |
| Lost data | N2167 | Killing a file's server under load |
| Wrong answers | N2161, N2166, N2169 | Reading the code |
| Refusals and hangs | N2162, N2163, N2165, N2171, N2172, N2173 | Reading the code |

## What held

- Over 800 jobs with `--commit --tag` ran under about 75 kills, stops and pauses of the node, with cancels, and a third of them on a host
  that filled up at times. They wrote through `{drive}`, `{uri}`, a file and a mapping, and ignored failed writes. Every image had the
  expected bytes, and no finished job's disk was lost.
- Three files of a VM matched a model through 95 faults of the node, and after N2167's fix through 225 kills of their server.
  So did their commits and exports.
- 1.5 million NBD requests on 16 disks were right through 857 hang-ups and 28 faults of the node.
- 18 durable writes of nine kinds outlasted a shutdown of the node's file system.
- 31 standalone runs and 35 exports were right under faults of the origin and a damaged cache. One more export exited 75.
- 414 commands all passed while every key was replaced, revoked or rotated.
- Commands of 0.5.0 worked with the new node. New ones without a commit flag worked with a node of 0.5.0.
- A saved domain came back after a node's restart, on a drained host, and after a clone had used its socket's path.

## Leads

- Vhost-user-blk and a booted guest were not run.
- If `run --resume` is killed before the node hears that the job has begun, the disk is kept again under its socket's old name.
  A guest outside the job could then return as in N2160.
- If the node is away when a job ends, `run` can miss a leftover that connected in the last second and has the disk only in a variable.
- A write to a saved domain's disk, after `attach --resume`, does not stop the restore.
- A job ran to its end before `--commit` refused a `--min-origins` above the number of origins.
