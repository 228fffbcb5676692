#!/usr/bin/env bash
# N2360: after KILL to a `run` under nohup that has lent its terminal to its command, the calling script's next prompt was stopped,
# however late it came. CONTROL=1 sends TERM.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
signal=KILL; [ "$CONTROL" = 1 ] && signal=TERM
cat >caller <<END
"$SB" run rc1 --data n1 -- sh -c 'echo first >/dev/tty; head -n 1 /dev/tty >got; exec sleep 100' &
until [ -s got ]; do sleep .1; done
kill -$signal \$!; wait
for _ in \$(seq 200); do [ \$(ps -o tpgid= -p \$\$) = \$(ps -o pgid= -p \$\$) ] && break; sleep .1; done
echo second >/dev/tty; head -n 1 /dev/tty; echo answered >/dev/tty
END
timeout 100 python3 - >seen <<'END' || broken "the terminal"
import os, pty
pid, keys = pty.fork()
if not pid: os.execvp("env", ["env", "--default-signal", "HISTFILE=", "bash", "--norc", "--noediting", "-ib"])
screen = ""
def exchange(line, *awaited):
    global screen
    os.write(keys, line.encode() + b"\n")
    while not any(text in screen for text in awaited): screen += os.read(keys, 4096).decode()
exchange("nohup sh caller >job.log 2>&1", "first"); exchange(":", "second"); exchange(":", "answered", "Stopped")
print(screen)
END
grep -q Stopped seen && wrong "the script was stopped at its prompt"
right "the script has its terminal back"
