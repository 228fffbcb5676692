# N330: a TERM to every process of the program never reaches the job

## Who found it

A model tester, who was given the fixes of disks' lives and jobs to break.

## How it showed

`kill $(pidof /path/to/swarmboot)` and `start-stop-daemon --stop --exec` pick processes by their program. The command got no
signal, and `run` went on. 352526e passed it on.

## Cause

The keeper takes its own copy of a signal for proof that the whole process group had it. It is the same program as `run`, so such
a sender picks both. The witness used to be a `cat`, which N100 and N223 removed.

## State

Open. `test/known/n330-*.sh` shows it. The fixes of N100 and N223 stay, since those bugs lost cancels and failed passed jobs in
plainer use.

## What was weighed

The guard is outside the group, so its having the signal too would show that the sender went by process. But systemd's stop does
that as well, and includes the command, which would then always get two. Running the keeper from a copy in memory would cost each
job the program's size. Neither was built.
