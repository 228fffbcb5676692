#!/usr/bin/env bash
# publish, backup and restore with an S3 server, beside the same with a file or a folder, and beside curl. It leaves its objects in the bucket.
#   BUCKET  an existing one, on the server that AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY give
#   MIB     the image's size (default: 1024). It cannot be compressed, and the next release adds 4%
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

s3() {
	curl -sSf --aws-sigv4 "aws:amz:${AWS_REGION:-us-east-1}:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H x-amz-content-sha256:UNSIGNED-PAYLOAD \
		"${@:2}" "$AWS_ENDPOINT_URL/${BUCKET:?}/$1"
}
sb() { "$BIN" "$@" --log-level error; }
disk() { { head -c 4096 /dev/zero && head -c "$2M" /dev/urandom; } >"$dir/$1.raw"; }
publish() { rm -rf "$dir/store" && seconds sb publish "$@" --format raw --name first --store "$dir/store" --origins none 2>/dev/null; }
backup() { seconds sb backup --store "$dir/store" --out "$@"; }

prefix=${dir##*/}
disk first "${MIB:-1024}"
disk next $((${MIB:-1024} / 25 + 1))
sum=$(sha256sum <"$dir/first.raw" | cut -d' ' -f1)
for run in $(runs); do
	to=s3://$BUCKET/$prefix/$run
	echo "curl: up $(seconds s3 "$prefix/first.raw" -T "$dir/first.raw") s, down $(seconds s3 "$prefix/first.raw") s"
	echo "publish: a file $(publish "$dir/first.raw") s, an object $(publish "s3://$BUCKET/$prefix/first.raw") s," \
		"with --sha256 $(publish "s3://$BUCKET/$prefix/first.raw" --sha256 "$sum") s"
	echo "first backup: a folder $(backup "$dir/b1") s, the bucket $(backup "$to") s"
	sb publish "$dir/next.raw" --format raw --name next --store "$dir/store" --origins none &>/dev/null
	echo "next backup: a folder $(backup "$dir/b2" --reuse "$dir/b1") s, the bucket $(backup "$to") s"
	rm -rf "$dir"/{store,b1,b2}
	echo "restore: $(seconds sb restore --from "$to" --store "$dir/store") s"
done
