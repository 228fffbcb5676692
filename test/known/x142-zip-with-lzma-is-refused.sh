#!/bin/bash
# X142, I4: the only disk in a sound zip archive is refused if it is packed with LZMA.
# Cause: readZip (internal/image/publish/archive.go) has no decoder for that. CONTROL=1 uses bzip2. Usage: $0 PATH_TO_SWARMBOOT.
PORT=29710
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/farm.bash"
method=LZMA; [ "$CONTROL" = 1 ] && method=BZIP2
python3 -c "import os, zipfile
with zipfile.ZipFile('disk.zip', 'w', zipfile.ZIP_$method) as z: z.writestr('disk.raw', os.urandom(1 << 20))" || broken zip
exits 0 publish disk.zip --name rc1 --store s
right published
