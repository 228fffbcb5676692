# shellcheck shell=bash
# The start of the scripts that need a real libvirtd with the hook: an origin, a node, the image rc1, and ways to make and use a domain.
set -u
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
[ -n "${UNSHARED:-}" ] || UNSHARED=1 exec unshare --net --mount --pid --mount-proc --kill-child bash "$0" "$SB"
# A libvirtd whose files, user and processes are all in these namespaces, and end with them.
ip link set lo up && command -v libvirtd >/dev/null && exec 9<"$SB" || exit 2
for d in /run /var/lib /var/log /var/cache /sys/fs/cgroup /dev/shm; do mount -t tmpfs -o mode=755 own $d || exit 2; done
export TMPDIR=/run; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
for d in etc usr; do mkdir -p $d/upper $d/work; mount -t overlay -o "lowerdir=/$d,upperdir=$W/$d/upper,workdir=$W/$d/work" own /$d || exit 2; done
cat <&9 >/usr/bin/swarmboot; exec 9<&-; chmod 755 /usr/bin/swarmboot; unset SWARMBOOT_CONFIG; export XDG_CACHE_HOME=$W/cache LIBVIRT_DEFAULT_URI=qemu:///system
id libvirt-qemu >/dev/null 2>&1 || useradd --system --user-group libvirt-qemu || exit 2
rm -rf /etc/libvirt; mkdir -p /etc/libvirt/hooks/qemu.d /etc/swarmboot /var/log/libvirt/qemu
printf '%s\n' 'user = "libvirt-qemu"' 'group = "libvirt-qemu"' 'stdio_handler = "file"' 'security_driver = "none"' 'cgroup_controllers = []' >/etc/libvirt/qemu.conf
install -t /etc/libvirt/hooks/qemu.d "$OLDPWD/packaging/libvirt-hook" || exit 2
printf 'origins = ["127.0.0.1:7400"]\nkey = "%s/k"\ndata = "%s/n"\nmonitor = "off"\n[node]\nmemory = "256MiB"\n' "$W" "$W" >/etc/swarmboot/swarmboot.toml
await() { for _ in $(seq 200); do "$@" >/dev/null 2>&1 && return; sleep .1; done; echo "never: $*"; tail -n 3 ./*.log; exit 2; }
swarmboot keygen --out k >/dev/null 2>&1 || exit 2
swarmboot origin --listen 127.0.0.1:7400 --store s 2>origin.log &
swarmboot node --listen 127.0.0.1:7401 2>node.log & NODE=$!
head -c 8M /dev/urandom >rc1.raw; await swarmboot publish rc1.raw --format raw --name rc1; await swarmboot status
libvirtd 2>>libvirtd.log & LIBVIRTD=$!; await virsh version
domain() { # NAME, and the socket of its Swarmboot disk if it has one
  local meta= disk=
  [ $# = 1 ] || meta="<metadata><s:disk xmlns:s='urn:swarmboot:libvirt:1' image='rc1' socket='$2'/></metadata>"
  [ $# = 1 ] || disk="<disk type='network' device='disk'><driver name='qemu' type='raw'/><source protocol='nbd'><host transport='unix' socket='$2'/></source><target dev='vda' bus='virtio'/>${DISK_XML:-}</disk>${DEVICES_XML:-}"
  echo "<domain type='qemu'><name>$1</name>$meta<memory unit='MiB'>64</memory><os><type arch='x86_64'>hvm</type></os><devices>$disk</devices></domain>" >domain.xml
  virsh -q define domain.xml >/dev/null && virsh -q start "$1"
}
io() { # a request through the guest's own device; it fails if a pattern differs
  local log=/var/log/libvirt/qemu/web.log lines; lines=$(wc -l <$log)
  virsh -q qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$1\"" >said; tail -n +$((lines + 1)) $log >>said
  [ "$1" = flush ] || grep -q 65536/65536 said || { cat said; exit 2; }
  ! grep -q failed said
}
wrong() { echo "WRONG: $*"; exit 1; }
