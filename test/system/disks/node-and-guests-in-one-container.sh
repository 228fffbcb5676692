#!/usr/bin/env bash
# N222: A node, its commands and its guests are all in one container. A guest keeps its disk over a kill of the node, and for no longer than it lives.
# When the whole container is killed and started again, the disk is in doubt until it has a new guest.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
os.environ.update(SWARMBOOT_DATA="n", SB=SB)
lone_origin(); image("a", 8)
def container(script):  # all that runs in it is killed when the script ends
    start = '''set -ex; mount -t tmpfs none /dev/shm
    start() { $SB node --listen 127.0.0.1:23200 --memory 128MiB --no-keep-awake 2>>n.log & node=$!; until $SB status >/dev/null 2>&1; do sleep .1; done; }
    guest() { qemu-io -f raw -c "write -P 7 0 4k" -c "sleep 600000" "$($SB attach a --vm $1)" & guest=$!
        until $SB vms --json | grep -q '"writer"'; do sleep .1; done; }
    busy() { $SB detach $1 && exit 1; [ $? = 75 ]; }
    start
    '''
    r = sp.run(["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", start + script], capture_output=True, text=True, timeout=120)
    if r.returncode: wrong(r.stderr[-1500:])
container('''guest first; kill -9 $node; wait $node || true; start; busy first
    kill -9 $guest; $SB detach first; [ ! -e n/vms/first ]
    $SB run a -- qemu-io -f raw -c "write 0 4k" {uri}; guest second''')
container('''busy second; qemu-io -f raw -c "read -P 7 0 4k" -c "write 0 4k" "$($SB attach a --vm second --resume)"; $SB detach second''')
wrong("the disk has outlived its new guest") if os.path.exists("n/vms/second") else right("each disk lasted as long as its user")
PY
