#!/usr/bin/env bash
# N1628: R14, R15, R10: a host with an idle VM restarts without its cache, after later boots and an origin's restart have replaced that image's
# prefetch plan. The node asks for the old plan, which nobody has, for ten minutes at a time. Meanwhile it does no background work, so
# `publish --warm --tag` of any other image hangs. Cause: Image.loadPlan (internal/node/prefetch/image.go) waits for a plan as for a guest's
# piece, and Scheduler.inLull (internal/swarm/sched/idle.go) starts no idle fetch while any other exists, even one that all have refused.
# CONTROL=1 leaves the cache in place.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A = "127.0.0.1:7000"; farm(A)
def origin():
    p = daemon("origin", "origin", "--listen", A, "--store", "s")
    return p if within(20, lambda: attempt("images").returncode == 0) else broken("origin")
server, host = origin(), plain_node(1, "--memory", "256MiB")
for name in "rc1", "rc2": open(name + ".raw", "wb").write(os.urandom(32 << 20))
must("publish", "rc1.raw", "--format", "raw", "--name", "rc1")
def boot(reads):
    guest = f"import nbd, random, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); [h.pread(4096, i << 16) for i in random.Random(1).sample(range(512), 300)[:{reads}]]"
    must("run", "rc1", "--data", "n1", "--", "/usr/bin/python3", "-c", guest, "{uri}")
boot(100); until(lambda: '"fraction"' in attempt("hosts", "--image", "rc1", "--json").stdout)  # the image has a plan
must("attach", "rc1", "--vm", "lasting", "--data", "n1")
host.terminate(); host.wait()
# Meanwhile another host boots the image, and is retired.
other = plain_node(2, "--memory", "256MiB")
guest = "import nbd, random, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); [h.pread(4096, i << 16) for i in random.Random(1).sample(range(512), 300)[:150]]"
for _ in range(3): must("run", "rc1", "--data", "n2", "--", "/usr/bin/python3", "-c", guest, "{uri}")
must("drain", "--leave", "--data", "n2"); other.terminate(); other.wait()
server.terminate(); server.wait(); origin()
if not CONTROL: shutil.rmtree("n1/cache")
plain_node(1, "--memory", "256MiB"); time.sleep(16)  # until then, the origin waits for more hosts
began = time.time()
publish = daemon("rc2", "publish", "rc2.raw", "--format", "raw", "--name", "rc2", "--warm", "--tag", "latest")
within(int(os.environ.get("PATIENCE", 45)), lambda: publish.poll() is not None) and publish.returncode == 0 or wrong(
    f"on an idle farm, `publish --warm` of another 32 MiB has exit code {publish.returncode} after {time.time() - began:.0f} s:", open("rc2.log").read().splitlines()[-1])
right(f"the next release is warm after {time.time() - began:.1f} s")
PY
