#!/usr/bin/env bash
# N1131: hosts, A disk's life (a kept disk whose resume fails stays as it was). `attach --resume` gets KILL after the node has answered.
# The clean-up's plain `detach` must leave the disk kept. ENDS lists the ways to end the command: a signal, or a closed output (PIPE).
# CONTROL=1 leaves out the resume.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
import fcntl
lone_origin(); image("a", 8); node(0); until(lambda: status("n0"))
for end in os.environ.get("ENDS", "KILL HUP TERM PIPE").split():
    sb("attach", "a", "--vm", end, "--data", "n0"); sb("detach", end, "--keep", "--ttl", "720h", "--data", "n0")
    if not CONTROL:
        out, full = os.pipe(); os.write(full, bytes(fcntl.fcntl(full, fcntl.F_SETPIPE_SZ, 4096)))  # the command stops at its result
        resume = sp.Popen([SB, "attach", "a", "--vm", end, "--resume", "--ttl", "1h", "--data", "n0"], stdout=full); procs.append(resume)
        until(lambda: any(v["vm"] == end and not v["kept"] for v in status("n0")["vms"])); until(lambda: holds("waits_in", resume.pid, "pipe_write"))
        if end == "PIPE": os.close(out)
        else: resume.send_signal(getattr(signal, "SIG" + end)); until(lambda: holds("at_rest", resume.pid)); time.sleep(.5); os.read(out, 4096)
        if resume.wait() == 0: wrong(f"after {end} the resume exits 0, and its caller takes it for failed")
    sb("detach", end, "--data", "n0")
    if not os.path.exists("n0/vms/" + end): wrong(f"the resume failed by {end}, and the clean-up deleted the kept disk")
    if any(v["ttl_seconds"] != 720 * 3600 for v in status("n0")["vms"]): wrong(f"the resume failed by {end}, and changed the time to live")
right("the disk is still kept")
PY
