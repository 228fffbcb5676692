#!/usr/bin/env bash
# N1629: V1, V2, V9: a host's clock is set back (as by NTP) after an attach, and its node restarts before the guest reads. It reports a boot of
# negative length, and the origin then panics in every `farm`, `vms --all`, live page and /metrics, also after that VM is deleted.
# Cause: bootTimer (internal/node/boot/timer.go) subtracts a saved wall-clock time. In internal/origin/dashboard, releaseOf keeps VMs with
# Boot != 0, tally lists those with Boot > 0, and waitSince (release.go) takes Slowest[:1] of the empty list.
# The script leaves the clock alone, and dates the stopped node's record a minute ahead. CONTROL=1 dates it a minute back.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
import datetime, glob, urllib.request, zlib
A = "127.0.0.1:7000"; farm(A)
daemon("origin", "origin", "--listen", A, "--store", "s", "--monitor", "127.0.0.1:7480")
until(answers)
host = plain_node(1); until(lambda: "hosts: 1 up" in attempt("farm").stdout)
open("rc1.raw", "wb").write(os.urandom(4 << 20)); must("publish", "rc1.raw", "--format", "raw", "--name", "rc1")
uri = must("attach", "rc1", "--vm", "v", "--data", "n1")
host.terminate(); host.wait()
# This is the record that a clock which was a minute fast would have written (docs/formats/vm.md).
[path] = [p for p in glob.glob("n1/vms/v/*.json") if '"attached"' in open(p).read()]
file = json.load(open(path))
file["body"]["attached"] = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=-60 if CONTROL else 60)).isoformat()
body = json.dumps(file["body"], separators=(",", ":"))
open(path, "w").write('{"version":%d,"crc32":%d,"body":%s}\n' % (file["version"], zlib.crc32(f"{file['version']} {body}".encode()), body))
plain_node(1)
sp.run(["qemu-io", "-r", "-f", "raw", uri, "-c", "read 0 1M"], stdout=sp.DEVNULL, check=True); time.sleep(3)
must("detach", "v", "--data", "n1"); time.sleep(3)
def page(path):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7480" + path, timeout=5).status
    except Exception as e: return type(e).__name__
got = {"farm": attempt("farm").returncode, "vms --all": attempt("vms", "--all").returncode, "/": page("/"), "/metrics": page("/metrics")}
list(got.values()) == [0, 0, 200, 200] or wrong("with the VM deleted and the origin up:", got, re.findall(r"panic.{0,120}", open("origin.log").read())[:1])
right("the origin shows the farm")
PY
