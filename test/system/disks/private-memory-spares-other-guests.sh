#!/usr/bin/env bash
# N3733: a QEMU that has a part as private memory cannot change it for other guests. CONTROL=1 leaves out the private memory.
# Stated limit.
# docs/promises.md states it under "A shared folder trusts its own user".
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1
head -c 16M /dev/urandom >memory.raw
pub rc1 --part memory=memory.raw
cat >guest.py <<'PYTHON'
import mmap, os, subprocess
part = os.environ["SWARMBOOT_PART_MEMORY"]
pages, saved = mmap.mmap(os.open(part, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ), open("memory.raw", "rb").read()
assert pages[:] == saved
memory = [] if os.environ["CONTROL"] == "1" else ["-object", f"memory-backend-file,id=ram,size=16M,mem-path={part},share=off"]
shared = f"object_add memory-backend-file,id=shared,size=16M,mem-path={part},share=on"
store = ["-device", "loader,addr=0x100000000,data=1,data-len=8"]  # Each reset makes this store, where the first DIMM lies.
subprocess.run(["qemu-system-x86_64", "-S", "-m", "64,slots=1,maxmem=1G", "-nodefaults", "-display", "none", "-monitor", "stdio", *memory, *store],
               check=True, input=f"{shared}\ndevice_add pc-dimm,memdev=shared\nsystem_reset\nquit\n".encode())
print("pages:", "same" if pages[:] == saved else "changed")
PYTHON
sb run rc1 -- python3 guest.py || broken QEMU
grep -q "pages: same" said || wrong "another guest's page has changed"
right "the other guest's pages are as they were published"
