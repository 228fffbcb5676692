#!/usr/bin/env bash
# N1666: R8, R13, S8: `warm --farm` is given an early image, whose publish is then killed, and the operator gives it up with `rm`. Every host goes on
# asking the origins and the other hosts for its missing pieces, with no end. Each try lasts ten minutes, and holds up the rest of placement.
# Cause: Node.followList (internal/node/place.go) drops only an image that leaves the origins' list, which an unfinished one never entered.
# The order's waiter keeps it in Placer.placings, and placeAll (internal/node/prefetch/placer.go) takes images in turn.
# CONTROL=1 lets the publish finish before the `rm`.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A = "127.0.0.1:7000"; farm(A)
daemon("origin", "origin", "--listen", A, "--store", "s")
until(answers)
for i in range(4): plain_node(i, "--memory", "256MiB")
open("rc1.raw", "wb").write(os.urandom(32 << 20)); open("rc2.raw", "wb").write(os.urandom(16 << 20))
sp.run("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 64kb latency 20ms", shell=True, check=True)  # so that the upload lasts
publish = daemon("publish", "publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--early")
within(30, lambda: "bootable rc1" in open("publish.log").read()) or broken("not bootable", open("publish.log").read())
attempt("warm", "rc1", "--farm"); time.sleep(1)  # it may refuse
publish.poll() is None or broken("the upload was too quick")
if not CONTROL: publish.kill()
sp.run("tc qdisc del dev lo root", shell=True, check=True); publish.wait(60); time.sleep(1)
must("rm", "rc1"); must("publish", "rc2.raw", "--format", "raw", "--name", "rc2")
status = lambda: json.loads(must("status", "--data", "n0", "--json"))
must("run", "rc2", "--data", "n0", "--", "qemu-io", "-r", "-f", "raw", "{uri}", "-c", "read 0 4k")
time.sleep(int(os.environ.get("PATIENCE", 30)))
def packets(): return int(re.search(r"lo:\s*\d+\s+(\d+)", open("/proc/self/net/dev").read())[1])
before = packets(); time.sleep(10); rate = (packets() - before) // 10
now = status()
told = f"{rate} packets a second, and a host is placing {now['placing']} with {now['cache']['bytes'] >> 20} MiB in its cache"
now["placing"] and wrong("long after the `rm` and the last read, the farm has", told)
right(told)
PY
