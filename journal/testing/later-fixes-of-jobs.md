# Testing the later fixes of jobs

The tester was a model that had not written the fixes of N100, N1804, X121, N2160 to N2162, N2164, N2166, N2171 and N2222, or of the disk that stayed
kept after a commit.

## Finds

All are fixed, and each has a file in [bugs](../bugs).

| ID | Kind | What happened |
|---|---|---|
| N2260 | Lost data | A cancel deleted the disk of a contained job that had passed |
| N2261 | Wrong answer | A command in `sigwait` got a signal twice |
| N2262 | Wrong answer | A contained job passed with a guest left, after a long outage |
| N2263 | Hang | A second job's question stopped a script under `nohup` |

## What held

- 66 jobs ran with `--commit` over 31 restarts of the node, by TERM and by KILL. They used a file, a file in a container, or a socket.
  62 passed: each image had its job's bytes, and no disk stayed. Four failed on a socket, whose `qemu-io` does not reconnect.
- Under `nohup`: a prompt that turns echo off, a prompt after `kill 0`, and Ctrl-\ once the job has the terminal.
- N2160, N2162, N2164, N2166 and the open X51 were only read, and their scripts run.

## The model of a disk's life

`TestADisksLifeFollowsTheModel` failed with `-life-seed 104`, and the model was wrong. A keep with an `id` that gives back the default time to live
from before a resume undoes that resume, so the time counts as a default again. Otherwise a failed `attach --resume` would change the disk.
The model now has that rule, and passes seeds 95 to 106.

## Changed tests

The model's rule for N2164 is as exact as before. `diskpath/file_test.go` only follows a signature.

## Leads

- Seen: if `run` gets KILL while its job under `nohup` has the terminal, nothing gives that back. The calling script's next question stops it until `fg`.
- From the code: a job's commit is repeated only for 15 s from its first failure. A second restart later in a long commit would give exit code 75 and a kept disk.
- From the code: a command that has a handler for under a second, and removes it as the signal comes, may get a second copy (N100).
