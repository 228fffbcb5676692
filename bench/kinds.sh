#!/usr/bin/env bash
# Usage: kinds.sh KIND...
# Publishes a next release of 1 GiB, with 4% new, from each kind of source into a store that has the last one. Beside each
# it times the floor, which is the usual tool doing no more than read that source once.
#   KIND   file, reflink, device, url, url-sha256, gz, zst, xz, vmdk or vhdx. Files are on XFS, on a loop device.
#          A kind such as tmpfs-vmdk takes the file from a tmpfs.
#   FILES  a folder on a tmpfs that keeps the images between calls (default: in SCRATCH)
#   OTHER  more builds, which take turns with BIN
# Needs root, curl, jq, nginx, openssl, pigz, qemu-utils, xfsprogs, xz-utils and zstd. Run it in network and mount namespaces of its own.
files=${FILES:+$(realpath -m "$FILES")}
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

files=${files:-$dir/files} xfs=$dir/xfs server=127.0.0.1:${PORT:-27400}
url=https://$server/next.raw
export TMPDIR=$dir SSL_CERT_FILE=$dir/cert CURL_CA_BUNDLE=$dir/cert
mkdir -p "$files" "$xfs"
[[ -e $files/xfs ]] || mkfs.xfs -q -d "file,name=$files/xfs,size=8g"
mount -o loop "$files/xfs" "$xfs"
trap '[[ -z ${device:-} ]] || losetup -d "$device"; umount -l "$xfs"; finish' EXIT
if [[ ! -e $xfs/sum ]]; then
	(
		cd "$xfs"
		"$BIN" lab image gen:1GiB --out last.raw
		cp --reflink=always last.raw next.raw
		{ "$BIN" lab image gen:1GiB,seed=2 2>/dev/null || true; } | for i in {1..40}; do
			dd of=next.raw bs=1M count=1 seek=$((25 * i)) iflag=fullblock conv=notrunc status=none
		done
		xz -0 -T0 -k next.raw &
		pigz -1 -k next.raw &
		zstd -q -T0 next.raw &
		for format in vmdk vhdx; do qemu-img convert -f raw -O $format next.raw next.$format; done
		wait
		openssl sha256 -r next.raw | cut -d' ' -f1 >sum
		sync -f .
	)
fi
device=$(losetup --find --show --read-only "$xfs/next.raw")
openssl req -x509 -noenc -subj /CN=bench -addext subjectAltName=IP:127.0.0.1 -keyout "$dir/tls" -out "$dir/cert" 2>/dev/null
echo "daemon off; user root; pid $dir/pid; events {} http { access_log off;
	server { listen $server ssl; ssl_certificate $dir/cert; ssl_certificate_key $dir/tls; root $xfs; } }" >"$dir/nginx.conf"
nginx -e stderr -c "$dir/nginx.conf" &
await curl -fsI --noproxy '*' "$url"
XDG_CACHE_HOME=$dir/notes "$BIN" publish "$xfs/last.raw" --name last --store "$dir/last" &>/dev/null

# timed OUTPUT COMMAND... prints the seconds that it took, and its user and system time.
timed() {
	local TIMEFORMAT='%2R s (%1U + %1S CPU-s)'
	{ time "${@:2}" >"$1" 2>"$dir/log"; } 2>&1 || tail -n 1 "$dir/log"
}

for kind in "$@"; do
	format=${kind#tmpfs-} source=$xfs/next.raw flags=()
	case $format in
	gz | zst | xz) source+=.$format ;;
	vmdk | vhdx) source=$xfs/next.$format ;;
	esac
	cat "$source" >/dev/null
	[[ $kind == "$format" ]] || { cp "$source" "$dir" && source=$dir/${source##*/}; }
	case $format in
	file) floor=(cat "$source") ;;
	reflink) floor=(head -c 40M "$source") ;;
	device) source=$device floor=(dd "if=$device" iflag=direct bs=16M) ;;
	url) source=$url floor=(curl -fsS --noproxy '*' "$url") ;;
	url-sha256) floor=(openssl sha256 "$source") source=$url flags=(--sha256 "$(<"$xfs/sum")") ;;
	gz) floor=(pigz -dc "$source") ;;
	zst) floor=(zstd -dc "$source") ;;
	xz) floor=(xz -dc -T0 "$source") ;;
	vmdk | vhdx) floor=(qemu-img convert -W -O raw "$source" "$dir/run/raw") ;;
	esac
	for _ in $(runs); do
		line="$kind:"
		for build in "$BIN" ${OTHER:-} floor; do
			mkdir "$dir/run" && cp -al "$dir/last" "$dir/run/store"
			[[ $kind != reflink ]] || cp -a "$dir/notes" "$dir/run/notes"
			if [[ $build == floor ]]; then
				line+=" floor $(timed /dev/null "${floor[@]}")"
			else
				line+=" ${build##*/} $(XDG_CACHE_HOME=$dir/run/notes timed "$dir/digest" "$build" publish "$source" "${flags[@]}" --name next --store "$dir/run/store")"
				line+=" $(head -c 8 "$dir/digest");"
			fi
			rm -r "$dir/run"
		done
		echo "$line"
	done
	rm -f "$dir"/next.*
done
