#!/usr/bin/env bash
# N1480: hosts, A disk's life; CHANGELOG (a resume that "cannot print" leaves a kept disk kept). `attach --resume` finds its output closed, and the node stalls for 7 s
# just then. No signal is sent. The command stops waiting after 5 s and fails, the disk stays resumed, and the clean-up's plain `detach` deletes it.
# Cause: its wait for the node is bounded even without a signal.
# CONTROL=1 stalls the node for 2 s.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
import fcntl
os.environ["SWARMBOOT_DATA"] = "n0"
lone_origin(); image("a", 8); n = node(0); until(lambda: status("n0"))
d = Disk("a", "v", "n0"); assert d.write(0, b"x" * 4096) == 0; d.s.close(); sb("detach", "v", "--keep")
out, full = os.pipe(); os.write(full, bytes(fcntl.fcntl(full, fcntl.F_SETPIPE_SZ, 4096)))  # the command stops at its result
resume = sp.Popen([SB, "attach", "a", "--vm", "v", "--resume"], stdout=full); procs.append(resume)
until(lambda: not status("n0")["vms"][0]["kept"]); until(lambda: holds("waits_in", resume.pid, "pipe_write"))
n.send_signal(signal.SIGSTOP); os.close(out); time.sleep(2 if CONTROL else 7); n.send_signal(signal.SIGCONT)
assert resume.wait() != 0
time.sleep(.5); sb("detach", "v")
if not os.path.exists("n0/vms/v"): wrong("the resume could not print, and the clean-up deleted the kept disk")
right("the disk is still kept")
PY
