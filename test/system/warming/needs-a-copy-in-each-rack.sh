#!/usr/bin/env bash
# N1630: R14: a rack has two fast hosts and a slow one, and the fast ones are down. `warm --farm --wait` exits 0 and calls the slow host warm,
# although the rack holds next to nothing of the image. With equal links, the command waits until that host has all of it.
# Cause: weigh (internal/swarm/grid/weights.go) gives a host under a seventh of the pace no slot, and hosts that are down still set the pace.
# Share.Holds (share.go) stands in for absent hosts only by way of a host's own slots, so with none it holds no key.
# CONTROL=1 gives all three the same link.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A = "10.9.0.1:7000"; farm(A)
sh("mount --mkdir -t tmpfs tmpfs /run/netns && ip link add br0 type bridge && ip addr add 10.9.0.1/24 dev br0 && ip link set br0 up")
daemon("origin", "origin", "--listen", A, "--store", "s")
until(answers)
def host(i):
    procs.append(sp.Popen(["ip", "netns", "exec", f"h{i}", SB, "node", "--listen", f"10.9.0.{10 + i}:7100", "--data", f"n{i}", "--no-keep-awake", "--memory", "256MiB"],
                          stderr=open(f"n{i}.log", "w"))); return procs[-1]
hosts = []
for i, mbit in enumerate((400, 400, 400 if CONTROL else 30)):
    sh(f"""set -e; ip netns add h{i}; ip link add v{i} type veth peer name eth0 netns h{i}; ip link set v{i} master br0 up
        ip -n h{i} addr add 10.9.0.{10 + i}/24 dev eth0; ip -n h{i} link set eth0 up
        tc -n h{i} qdisc add dev eth0 root tbf rate {mbit}mbit burst 70kb latency 10ms
        tc qdisc add dev v{i} root tbf rate {mbit}mbit burst 70kb latency 10ms""")
    hosts.append(host(i))
status = lambda i: json.loads(attempt("status", "--data", f"n{i}", "--json").stdout or "{}")
for _ in range(8):  # a fast host that was short of processors underrates its link, so it starts anew
    within(30, lambda: all(status(i).get("mbit") for i in range(3))) or broken("the hosts have not measured their links")
    time.sleep(2); speeds = [status(i)["mbit"] for i in range(3)]
    underrated = [i for i in range(2) if not CONTROL and speeds[i] <= 7 * speeds[2]]
    if not underrated: break
    for i in underrated: hosts[i].terminate(); hosts[i].wait(); shutil.rmtree(f"n{i}"); hosts[i] = host(i)
else: broken("the speeds are", speeds)
for fast in hosts[:2]: fast.terminate(); fast.wait()
time.sleep(15)  # or the command would wait for the origin, which has just started, to hear from more hosts
open("rc1.raw", "wb").write(os.urandom(16 << 20)); must("publish", "rc1.raw", "--format", "raw", "--name", "rc1")
warm = attempt("warm", "rc1", "--farm", "--wait"); held = status(2)["cache"]["bytes"] >> 10
warm.returncode == 0 and held < 16 << 10 and wrong(f"with links of {speeds} Mb/s, warm exits 0 ({warm.stdout.strip()!r}), and the rack holds {held} of 16384 KiB")
right(f"warm exits {warm.returncode}, and the rack holds {held} KiB")
PY
