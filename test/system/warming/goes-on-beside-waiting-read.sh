#!/usr/bin/env bash
# N1628: R14, R15: one guest's read waits for a piece of an early image whose publish was killed, as S8 allows. Its host, otherwise idle, then does
# no background work at all, so `publish --warm --tag` of an unrelated, sound image hangs for as long as that guest keeps trying.
# Cause: Scheduler.inLull (internal/swarm/sched/idle.go) starts no idle fetch while any other exists, even one that every source has refused.
# CONTROL=1 leaves the read out.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A = "127.0.0.1:7000"; farm(A)
daemon("origin", "origin", "--listen", A, "--store", "s")
until(answers)
plain_node(1, "--memory", "256MiB")
open("rc1.raw", "wb").write(os.urandom(32 << 20)); open("other.raw", "wb").write(os.urandom(8 << 20))
sp.run("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 64kb latency 20ms", shell=True, check=True)  # so that the upload lasts
publish = daemon("publish", "publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--early")
within(30, lambda: "bootable rc1" in open("publish.log").read()) or broken("not bootable", open("publish.log").read())
uri = must("attach", "rc1", "--vm", "v", "--data", "n1")
publish.poll() is None or broken("the upload was too quick")
publish.kill(); publish.wait(); sp.run("tc qdisc del dev lo root", shell=True, check=True); time.sleep(1)
if not CONTROL: procs.append(sp.Popen(["qemu-io", "-r", "-f", "raw", uri, *[f"--cmd=read {at}M 4k" for at in range(31, 0, -1)]], stdout=sp.DEVNULL, stderr=sp.DEVNULL))
time.sleep(15)  # until then, the origin waits for more hosts
began = time.time()
publish = daemon("other", "publish", "other.raw", "--format", "raw", "--name", "other", "--warm", "--tag", "latest")
within(45, lambda: publish.poll() is not None) and publish.returncode == 0 or wrong(
    f"`publish --warm` of another 8 MiB has exit code {publish.returncode} after {time.time() - began:.0f} s:", open("other.log").read().splitlines()[-1])
right(f"the other image is warm after {time.time() - began:.1f} s")
PY
