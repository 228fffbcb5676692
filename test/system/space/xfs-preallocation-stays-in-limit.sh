#!/usr/bin/env bash
# N848: docs/hosts.md (live data can fill 85% of --overlay-limit, which bounds the overlay, as --cache-size does the cache). On XFS with default options, both took 1.75 times
# their files' lengths. The cause was that XFS sets room aside past the end of a growing file, and keeps it for minutes while the file is open.
# CONTROL=1 mounts with allocsize=64k.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 96)
sh(f"truncate -s 1G dev; mkfs.xfs -q -K dev; mkdir fs; mount -o loop{',allocsize=64k' * CONTROL} dev fs")
node_in("fs/n", "--cache-size", "256MiB")
def taken(folder, *how): # du fails if the node renames a file under it, and only a whole count is taken
    counts = (sp.run(["du", "-sm", *how, folder], stdout=sp.PIPE) for _ in range(100))
    return next(int(count.stdout.split()[0]) for count in counts if count.returncode == 0)
sb("attach", "a", "--vm", "v", "--size", "1GiB", "--overlay-limit", "256MiB", "--data", "fs/n"); d = Disk("a", "v", "fs/n"); data, written = os.urandom(1 << 20), 0
for k in range(96): assert d.read(k << 20, 1 << 20)[0] == 0
until(lambda: taken("fs/n/cache", "--apparent-size") >= 96, 60)
while not d.write(written << 20, data): written += 1
overlay, cache = taken("fs/n/vms/v"), taken("fs/n/cache")
text = f"under a limit of 256 MiB, ENOSPC came after {written} MiB, and the overlay takes {overlay}; 96 MiB in the cache take {cache}"
wrong(text) if written < 256 * .85 or overlay > 256 or cache > 96 * 1.15 else right(text)
PY
