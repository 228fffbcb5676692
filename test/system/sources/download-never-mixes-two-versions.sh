#!/usr/bin/env bash
# N1575: I8, I12 (no name without a proof of the bytes): two mirrors behind one round-robin address hold two releases of one size, with
# different strong ETags, and each reply breaks off after the same number of bytes. With no checksum, both downloads get the same
# mixture, and publish exits 0 on a disk that neither mirror has. HTTP lets parts be joined only if their validators agree.
# Cause: download.connect (internal/image/source/remote/download.go) sends no If-Range, and compares only lengths; readTwice repeats the
# same seams. CONTROL=1 gives both mirrors the same release.
. "${LIB:?}/preamble.bash"
head -c 8M /dev/urandom >new.raw; head -c 8M /dev/urandom >old.raw; [ "$CONTROL" = 1 ] && cp new.raw old.raw
openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -days 1 2>/dev/null || exit 2
python3 - 2>server.log <<'E' &
import hashlib, http.server, itertools, ssl
mirrors = itertools.cycle([open(f, 'rb').read() for f in ('new.raw', 'old.raw')])
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = next(mirrors); tag = '"%s"' % hashlib.md5(body).hexdigest()
        at = int(self.headers.get('Range', 'bytes=0-')[6:].split('-')[0]) if self.headers.get('If-Range', tag) == tag else 0
        self.send_response(206 if at else 200); self.send_header('ETag', tag); self.send_header('Content-Length', len(body) - at)
        if at: self.send_header('Content-Range', f'bytes {at}-{len(body) - 1}/{len(body)}')
        self.end_headers(); self.wfile.write(body[at:at + (5 << 20)])  # as a proxy with a limit on each reply does
server = http.server.ThreadingHTTPServer(('127.0.0.1', 8443), Handler)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain('cert.pem', 'key.pem'); server.socket = tls.wrap_socket(server.socket, server_side=True)
open('ready', 'w').close(); server.serve_forever()
E
wait_for test -e ready
for f in new old; do "$SB" publish $f.raw --name $f --store s 2>/dev/null | tail -n 1; done >digests; [ "$(wc -l <digests)" = 2 ] || exit 2
SSL_CERT_FILE=cert.pem timeout 100 "$SB" publish https://127.0.0.1:8443/latest.raw --name rc1 --store s >out 2>log || { [ "$CONTROL" = 1 ] && exit 2; echo "refused: $(tail -n 1 log)"; exit 0; }
grep -qx "$(tail -n 1 out)" digests || wrong "publish exited 0 with a mixture of two releases, which no server ever had"
