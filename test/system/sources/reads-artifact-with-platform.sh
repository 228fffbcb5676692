#!/usr/bin/env bash
# N1622: I10 (oci:// reads OCI artifacts): a sound artifact that states its platform, as `oras push --artifact-platform linux/amd64 disk.qcow2`
# stores it, is refused with "a layer is truncated, damaged, or not a tar archive". Its config has a container's media type, and its
# one layer is the plain file, with a title. Cause: manifest.isArtifact (internal/image/source/artifact.go) judges by the config's
# type, and never reads artifactType. CONTROL=1 states no platform.
. "${LIB:?}/preamble.bash"
head -c 3M /dev/urandom >disk.raw; qemu-img convert -f raw -O qcow2 disk.raw disk.qcow2 || exit 2
openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -days 1 2>/dev/null || exit 2
python3 - "$CONTROL" 2>registry.log <<'E' &
import hashlib, http.server, json, platform, ssl, sys
blobs = {}
def blob(data, kind, **more):
    name = 'sha256:' + hashlib.sha256(data).hexdigest(); blobs[name] = data
    return {'mediaType': 'application/vnd.oci.' + kind, 'digest': name, 'size': len(data), **more}
native = json.dumps({'architecture': {'x86_64': 'amd64', 'aarch64': 'arm64'}[platform.machine()], 'os': 'linux'}).encode()
blobs['v1'] = json.dumps({'schemaVersion': 2, 'mediaType': 'application/vnd.oci.image.manifest.v1+json', 'artifactType': 'application/vnd.unknown.artifact.v1',
    'config': blob(b'{}', 'empty.v1+json') if sys.argv[1] == '1' else blob(native, 'image.config.v1+json'),
    'layers': [blob(open('disk.qcow2', 'rb').read(), 'image.layer.v1.tar', annotations={'org.opencontainers.image.title': 'disk.qcow2'})]}).encode()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        data = blobs[self.path.split('/')[-1]]
        self.send_response(200); self.send_header('Content-Length', len(data)); self.end_headers(); self.wfile.write(data)
server = http.server.ThreadingHTTPServer(('127.0.0.1', 5000), Handler)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain('cert.pem', 'key.pem'); server.socket = tls.wrap_socket(server.socket, server_side=True)
open('ready', 'w').close(); server.serve_forever()
E
wait_for test -e ready
export SSL_CERT_FILE=$W/cert.pem DOCKER_CONFIG=$W
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
[ "$("$SB" publish oci://127.0.0.1:5000/vm:v1 --name rc1 --store s 2>log | tail -n 1)" = "$want" ] || wrong "the sound artifact was not published: $(cat log)"
