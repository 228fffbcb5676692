#!/usr/bin/env bash
# Usage: sources.sh [FOLDER]
# Publishes one disk in each packed form, and as a container disk, from a registry on loopback into an empty store. Beside
# each it times curl with the unpacking tool alone, and those tools feeding publish. The disk is 2 GiB of ext4 that holds
# some of this machine's files. FOLDER keeps the packed files between calls.
# Needs curl, docker-registry, e2fsprogs, jq, pigz, qemu-utils, xz-utils and zstd.
files=${1:+$(realpath -m "$1")}
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

files=${files:-$dir/files} size=$((2 << 30)) registry=127.0.77.3:${PORT:-27400}
export TMPDIR=$dir DOCKER_CONFIG=$dir
if [[ ! -e $files/layer ]]; then
	mkdir -p "$files/disk" "$dir/tree"
	cp -a /usr/lib/gcc /usr/include /usr/share/doc /usr/sbin "$dir/tree"
	mkfs.ext4 -q -d "$dir/tree" "$files/raw" $((size >> 10))k >/dev/null
	rm -rf "$dir/tree"
	(
		cd "$files"
		xz -2 -T1 <raw >raw.1.xz & # one block, which only one core can unpack
		qemu-img convert -O qcow2 raw disk/qcow2
		xz -T0 <raw >raw.xz && pigz <raw >raw.gz && zstd -T0 <raw >raw.zst && xz -T0 <disk/qcow2 >qcow2.xz
		wait $! && tar -c disk | pigz >layer
	)
fi

echo "{version: 0.1, http: {addr: '$registry'}, storage: {filesystem: {rootdirectory: $dir/registry}}}" >"$dir/registry.yml"
docker-registry serve "$dir/registry.yml" &>/dev/null &
curl=(curl -fsS --noproxy '*')
await "${curl[@]}" "http://$registry/v2/"

# push FILE stores a blob, and prints its checksum.
push() {
	local sum upload
	sum=$(sha256sum <"$1" | cut -d' ' -f1)
	upload=$("${curl[@]}" -X POST -w '%header{location}' "http://$registry/v2/disks/blobs/uploads/")
	"${curl[@]}" -T "$1" "$upload&digest=sha256:$sum"
	echo "$sum"
}

publish() { rm -rf "$dir/store" && "$BIN" publish "$@" --name a --store "$dir/store" 2>"$dir/log" >>"$dir/digests"; }
unpacked() { "${curl[@]}" "$url" | sh -c "$tool"; }
piped() { unpacked | publish - --size $size; }
saved() { unpacked >"$dir/saved" && publish "$dir/saved" && rm "$dir/saved"; }

# compare FILE TOOL piped|saved [SOURCE]
compare() {
	local tool=$2 sum url source
	sum=$(push "$files/$1")
	url=http://$registry/v2/disks/blobs/sha256:$sum
	source=("$url" --sha256 "$sum")
	[[ -z ${4:-} ]] || source=("$4")
	for _ in $(runs); do
		echo "$1: publish $(seconds publish "${source[@]}") s; curl and the tool $(seconds unpacked) s; those into publish $(seconds "$3") s"
	done
}

describe() { jq -n "{mediaType: \"application/vnd.oci.image.$2\", size: $(stat -c %s "$1"), digest: \"sha256:$(push "$1")\"}"; }
echo '{}' >"$dir/config"
jq -n "{schemaVersion: 2, config: $(describe "$dir/config" config.v1+json), layers: [$(describe "$files/layer" layer.v1.tar+gzip)]}" |
	"${curl[@]}" -X PUT -H 'Content-Type: application/vnd.oci.image.manifest.v1+json' --data-binary @- "http://$registry/v2/disks/manifests/v1"

compare raw.xz 'xz -d -T0' piped
compare raw.1.xz 'xz -d -T0' piped
compare raw.gz 'pigz -d' piped
compare raw.zst 'zstd -d' piped
compare qcow2.xz 'xz -d -T0' saved
compare layer 'pigz -d | tar -xO' saved "oci://$registry/disks:v1"
publish "$files/raw"
sort "$dir/digests" | uniq -c | awk '{ print $1 " publishes gave the digest " $2 } END { exit NR != 1 }'
