#!/usr/bin/env bash
# N1571: I4, I10 (oci:// reads an artifact's disk; only the one disk is published): an OCI artifact of a root disk (rootfs.ext4,
# disk.tar.gz or disk.zip) and a small cloud-init seed is published as the seed, with exit 0. The name is spent.
# Cause: openArtifact (internal/image/source/artifact.go) chooses by isNamedAsDisk alone. It lacks the rules of members.go, by which
# a larger companion, or one that may hold a disk, is a rival. CONTROL=1 leaves the seed out.
. "${LIB:?}/preamble.bash"
mkdir tree reg; head -c 3M /dev/urandom >tree/data; truncate -s 32M rootfs.ext4; mkfs.ext4 -q -d tree rootfs.ext4 || exit 2
truncate -s 512K seed.img; mkfs.ext2 -q -L cidata seed.img || exit 2
cp rootfs.ext4 disk.raw; tar czf disk.tar.gz disk.raw; python3 -m zipfile -c disk.zip disk.raw || exit 2
cat >registry.py <<'E'
import hashlib, http.server, json, sys
blobs = {}
def blob(data, kind, title=None):
    name = 'sha256:' + hashlib.sha256(data).hexdigest(); blobs[name] = data
    return {'mediaType': kind, 'digest': name, 'size': len(data), **({'annotations': {'org.opencontainers.image.title': title}} if title else {})}
for disk in ['rootfs.ext4', 'disk.tar.gz', 'disk.zip']:
    blobs[disk] = json.dumps({'schemaVersion': 2, 'mediaType': 'application/vnd.oci.image.manifest.v1+json', 'artifactType': 'application/vnd.unknown.artifact.v1',
        'config': blob(b'{}', 'application/vnd.oci.empty.v1+json'),
        'layers': [blob(open(f, 'rb').read(), 'application/vnd.oci.image.layer.v1.tar', f) for f in [disk] + ['seed.img'] * (sys.argv[1] != '1')]}).encode()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        data = blobs[self.path.split('/')[-1]]
        self.send_response(200); self.send_header('Content-Length', len(data)); self.end_headers(); self.wfile.write(data)
import ssl
server = http.server.ThreadingHTTPServer(('127.0.0.1', 5000), Handler)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain('cert.pem', 'key.pem'); server.socket = tls.wrap_socket(server.socket, server_side=True)
open('ready', 'w').close(); server.serve_forever()
E
openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -days 1 2>/dev/null || exit 2
export SSL_CERT_FILE=$W/cert.pem DOCKER_CONFIG=$W/reg
python3 registry.py "$CONTROL" 2>registry.log &
wait_for test -e ready
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
code=0
for f in rootfs.ext4 disk.tar.gz disk.zip; do
  "$SB" publish oci://127.0.0.1:5000/vm:$f --name "n-$f" --store s >out 2>log || { echo "refused: $(cat log)"; [ "$CONTROL" = 1 ] && exit 2; continue; }
  [ "$(tail -n 1 out)" = "$want" ] || { echo "WRONG: of $f and seed.img, the seed was published, with exit 0: $(grep 'a disk of' log | cut -d';' -f1)"; code=1; }
done
exit $code
