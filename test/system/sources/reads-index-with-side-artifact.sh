#!/usr/bin/env bash
# N2626: I10 (a tag gives the image for this machine's architecture): after `soci convert`, a tag's index lists the image and, under the same
# platform, an artifact that describes it. publish counts two images and refuses. Its message shows both alike, so the user cannot choose.
# CONTROL=1 leaves the artifact out.
. "${LIB:?}/preamble.bash"
. "$LIB/registry.bash"
pull <<'E'
KIND = 'application/vnd.amazon.soci.index.v2+json'
side = text(schemaVersion=2, mediaType=OCI + 'manifest.v1+json', config=blob(b'{}', KIND), layers=[blob(b'offsets', 'application/octet-stream')])
listed = [blob(blobs['v1'], OCI + 'manifest.v1+json', platform=native), blob(side, OCI + 'manifest.v1+json', platform=native, artifactType=KIND)]
blobs['v1'] = text(schemaVersion=2, mediaType=OCI + 'index.v1+json', manifests=listed[:1] if control else listed)
E
[ "$got" = "$want" ] || wrong "exit $code: $(cat said)"
right "the disk was published"
