#!/usr/bin/env bash
# N1804: a job under nohup that asked on the terminal, as sudo and ssh do, stopped for ever. Once it has the terminal, Ctrl-C and a
# hang-up must still fail it (N1700), and another job of the same script must be able to ask (N2263).
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
cat >terminal.py <<'END'
import os, pty, select, signal, sys, time
SB = sys.argv[1]
class Shell:
    def __init__(self):
        self.pid, self.keys = pty.fork()
        if not self.pid: os.execvp("env", ["env", "--default-signal", "HISTFILE=", "bash", "--norc", "--noediting", "-ib"])
        self.screen = b""
    def type(self, text): os.write(self.keys, text.encode())
    def until(self, what, holds):
        end = time.time() + 40
        while not holds():
            if time.time() > end: sys.exit(f"never: {what}\n{self.screen.decode()}")
            if self.keys is None: time.sleep(.05)
            elif select.select([self.keys], [], [], .05)[0]: self.screen += os.read(self.keys, 4096)
    def file(self, name, text): self.until(f"{name} has {text}", lambda: os.path.exists(name) and open(name).read().strip() == text)
    def shows(self, text): self.until(text, lambda: text.encode() in self.screen); self.screen = b""
def job(name, then=":"):
    # Like QEMU, the command catches HUP in spite of nohup, and exits with 0 when it is told to stop.
    open(name + ".sh", "w").write(f'trap "exit 0" INT HUP; echo yes >{name}.asks; head -n 1 /dev/tty >{name}.got; {then}')
    open(name, "w").write(f'trap : INT; "{SB}" run rc1 --data n1 -- env --default-signal=HUP sh {name}.sh; echo $? >{name}.code\n')
    return f"nohup sh {name} >>job.log 2>&1"
def answer(name): shell.file(name + ".asks", "yes"); shell.type("secret\n"); shell.file(name + ".got", "secret")
shell, forever = Shell(), "while :; do sleep .1; done"
line = job("plain"); open("plain", "a").write("head -n 1 /dev/tty >after")
shell.type(line + "\n"); answer("plain"); shell.file("plain.code", "0"); shell.type("back\n"); shell.file("after", "back")
shell.type(job("behind") + " &\n"); shell.shows("Stopped"); shell.type("fg\n"); answer("behind"); shell.file("behind.code", "0")
shell.type(job("cancelled", forever) + "\n"); answer("cancelled"); shell.type("\x03"); shell.file("cancelled.code", "130")
shell.type(job("paused", "read -r line <pipe") + "\n"); os.mkfifo("pipe"); answer("paused")
with open("pipe", "w") as pipe: shell.type("\x1a"); shell.shows("Stopped"); shell.type("fg\n"); pipe.write("go\n")
shell.file("paused.code", "0")
job("first", "until [ -e second.code ]; do sleep .1; done"); job("second")
open("both", "w").write("sh first & until [ -s first.got ]; do sleep .1; done; sh second; wait")
shell.type("nohup sh both >>job.log 2>&1\n"); answer("first"); answer("second"); shell.file("second.code", "0"); shell.file("first.code", "0")
shell.type(job("cut", forever) + "\n"); answer("cut"); os.close(shell.keys); shell.keys = None; shell.file("cut.code", "129")
END
timeout 200 python3 terminal.py "$SB" || wrong "$(cat job.log ./*.code)"
right "the job has had its terminal, and no signal from that was missed"
