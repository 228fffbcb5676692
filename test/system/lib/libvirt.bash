# shellcheck shell=bash
# For the scripts that need a real libvirtd with the hook: an origin, node 1, the image rc1, and ways to make and use a domain.
# The libvirtd's files and user exist only in the sandbox. The new mounts may cover the program and the work folder.
command -v libvirtd >/dev/null && exec 8<"$SRC/packaging/libvirt-hook" 9<"$SB" && chmod 755 . || broken "no libvirtd"
for d in /run /var/lib /var/log /var/cache /sys/fs/cgroup; do mount -t tmpfs -o mode=755 own $d || broken mount; done
mkdir -p "$W" && mount --no-canonicalize --bind . "$W" && cd "$W" || broken "the work folder"
for d in etc usr; do
  mkdir -p /run/$d/{upper,work} && mount -t overlay -o "lowerdir=/$d,upperdir=/run/$d/upper,workdir=/run/$d/work" own /$d || broken mount
done
SB=/usr/bin/swarmboot; cat <&9 >$SB; chmod 755 $SB
unset SWARMBOOT_{CONFIG,KEY,DATA,MONITOR}; export LIBVIRT_DEFAULT_URI=qemu:///system
id libvirt-qemu >/dev/null 2>&1 || useradd --system --user-group libvirt-qemu || exit 2
rm -rf /etc/libvirt; mkdir -p /etc/libvirt/hooks/qemu.d /etc/swarmboot /var/log/libvirt/qemu
printf '%s\n' 'user = "libvirt-qemu"' 'group = "libvirt-qemu"' 'stdio_handler = "file"' 'security_driver = "none"' 'cgroup_controllers = []' >/etc/libvirt/qemu.conf
install /dev/fd/8 /etc/libvirt/hooks/qemu.d/libvirt-hook || broken "the hook"; exec 8<&- 9<&-
printf 'origins = ["127.0.0.1:7400"]\nkey = "%s/k"\ndata = "%s/n1"\nmonitor = "off"\n[node]\nmemory = "256MiB"\n' "$W" "$W" >/etc/swarmboot/swarmboot.toml
MEMORY=256MiB; origin A; SIZE=8M pub rc1; node 1
libvirtd 2>>libvirtd.log & PID["libvirtd"]=$!; wait_for virsh version
# The hook's requests for a stamp arrive after the start that they belong to, so a command has had its whole effect only once they have ended.
stamping() { pgrep --ns $$ --nslist net -f '^virsh --connect'; }
virsh() { command virsh "$@"; local code=$?; wait_for not stamping; return $code; }
snapshot_memory() { # FILE and further flags. It outlasts the 20 ms by which the hook lets a file's time lag.
  virsh -q snapshot-create-as web "$1" --memspec "file=$W/$1" --diskspec vda,snapshot=no "${@:2}" >/dev/null || broken "the snapshot $1"
  sleep .05
}
domain() { # NAME, and the socket of its Swarmboot disk if it has one
  local meta='' disk=''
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
