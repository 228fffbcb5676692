#!/usr/bin/env bash
# X20: a job of a plain user starts a process that becomes another user, and `run` cannot end it without a delegated cgroup.
# CONTROL=1 keeps the process with the job's user.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1
mkdir fs && mount -t tmpfs -o mode=1777 none fs && chmod a+rx . && chmod a+r k sb.toml && cp "$SB" fs/swarmboot || broken folder
install -o 60002 -m 4755 "$(command -v setpriv)" fs/become || broken install
[ "$CONTROL" = 1 ] && become="env" || become="fs/become --reuid 60002"
setpriv --reuid 60001 --regid 60001 --clear-groups fs/swarmboot run rc1 --standalone --cache-dir fs/cache -- \
  sh -c "$become sh -c 'echo \$\$ >fs/pid; exec sleep 60' & for _ in \$(seq 100); do [ -s fs/pid ] || sleep .1; done" >job.log 2>&1
[ -s fs/pid ] || broken "the job's process has not started"
grep -qs sleep "/proc/$(cat fs/pid)/cmdline" || right "the process has ended with the job"
kill "$(cat fs/pid)"
wrong "the process has outlived run: $(cat job.log)"
