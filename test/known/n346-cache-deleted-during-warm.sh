#!/bin/bash
# Shows only sometimes.
# R14 (`warm --farm --wait` returns once every host has its share on disk). N82 again: while the command waits for a slow host, another host's
# cache folder is deleted. Seconds later the command exits 0 and counts that host as warm. It holds nothing, and does not fetch its share again.
# Cause: orders.outcomes (internal/node/orders.go) takes a success back only if the share changes, and the loss of the cache starts no pass of
# the placer (prefetch/placer.go).
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23180"; H = 4
o = origin(); until(lambda: sb("images", check=False).returncode == 0); image("rc1", 48)
hosts = [node(i, "--read-patience", "2s", cache="62MiB") for i in range(H)]
until(lambda: all(status(f"n{i}").get("members") == H for i in range(H)))
hosts[0].send_signal(signal.SIGSTOP)  # the slow host that the command waits for
warm = sp.Popen([SB, "warm", "rc1", "--farm", "--wait"], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True); procs.append(warm)
until(lambda: cached(1) >= 8 and not status("n1").get("placing")); time.sleep(1)
if not CONTROL: shutil.rmtree("n1/cache")
time.sleep(2); hosts[0].send_signal(signal.SIGCONT)
said = warm.communicate(timeout=40)[0].strip()
if warm.returncode: finish(0, "warm reports a failure")
o.kill(); held = cached(1); bad = boot("rc1", "n2", random.sample(range(0, 48 << 20, 64 << 10), 128))
if bad: finish(1, f"WRONG: {said!r}, but host 1 holds {held} MiB, and {bad} of 128 reads fail without the origin")
finish(0, "the rack holds the image")
PY
