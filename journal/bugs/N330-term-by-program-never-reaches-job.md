# N330: a TERM to every process of the program never reaches the job

## Who found it

A model tester, who was given the fixes of disks' lives and jobs to break.

## How it showed

`kill $(pidof /path/to/swarmboot)` and `start-stop-daemon --stop --exec` pick processes by their program. The command got no
signal, and `run` went on. 352526e passed it on.

## Cause

The keeper takes its own copy of a signal for proof that the whole process group had it. It is the same program as `run`, so such
a sender picks both. The witness used to be a `cat`, which N100 and N223 removed.

## Fix

Only a process of another program can tell such a sender from one that signals the whole group or cgroup. So `run` again keeps a
`cat` in the group, with the signals blocked, and the keeper holds a signal back only if both have just had it. The `cat` alone
decides nothing, so N100, N101 and N223 stay fixed. `run` looks at it each second, which gives its signals an age.

On a host with no `/bin/cat`, such as NixOS or a bare container, `run` writes a program of about 130 bytes to a memfd, and runs that. It only
sleeps. `cat` comes first, since security tools may object to a program with no file. The keeper's word decides alone only while the
host lets neither start.

## Test

`TestASignalToEveryProcessOfAProgramReachesTheCommand` and `TestAHostWithoutCatPassesEachSignalOnOnce`. The four instructions for arm64
were checked with a disassembler, and have not been run.

## Cost

One idle process for each job, and two reads of `/proc` a second. For a second after a KILL to that process, a signal to the group
reaches the command twice.

## What was weighed

The guard is outside the group, so its having the signal too would show that the sender went by process. But systemd's stop does
that as well, and includes the command, which would then always get two. Running the keeper from a copy in memory would cost each
job the program's size. A keeper whose main thread has ended has no program in `/proc`, but shows as a zombie. None was built.

Looking for `cat` on the `PATH` would not help a container that has only Swarmboot and a hypervisor.
