#!/usr/bin/env bash
# N1420: hosts, A disk's life (a kept disk whose resume fails stays as it was). A job's script has `trap 'swarmboot detach VM' EXIT`, and its process group gets TERM
# while `attach --resume` waits for the kept disk's last reader. Bash runs the trap at once. The resume exits 75, and the kept disk is deleted.
# Cause: the command stays connected after TERM, so the node finishes the resume, and the clean-up is next in line.
# CONTROL=1 has the clean-up wait for the resume's exit.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
os.environ.update(SWARMBOOT_DATA="n0", SB=SB)
lone_origin(); image("a", 8); node(0); until(lambda: status("n0"))
d = Disk("a", "v", "n0"); assert d.write(0, b"x" * 4096) == 0; d.s.close()
d.connect(json.loads(sb("detach", "v", "--keep", "--json").stdout)["kept"]["socket"])  # someone looks at the kept disk
script = ("trap exit TERM; " if CONTROL else "") + "trap '$SB detach v' EXIT; $SB attach a --vm v --resume; sleep 9"
def sockets(): return open("/proc/net/unix").read().count("control")
until(lambda: sockets() == 1)  # only the listener
job = sp.Popen(["bash", "-c", script], start_new_session=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True); procs.append(job)
until(lambda: sockets() > 1)  # the resume has called the node; a look that starts a program would be too slow
time.sleep(.1); os.killpg(job.pid, signal.SIGTERM); time.sleep(.55); d.s.close()  # both fall within the node's wait for the reader
print(job.communicate()[0], end="")
if not os.path.exists("n0/vms/v"): wrong("the resume failed, and the clean-up deleted the kept disk")
right("the disk is still kept")
PY
