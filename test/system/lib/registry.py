# A registry on port 5000, with the container disk layer.tgz as vm:v1. registry.bash runs this, then the script's changes, then serve.
import hashlib, http.server, json, os, platform, ssl, urllib.parse
control, blobs, OCI = os.environ['CONTROL'] == '1', {}, 'application/vnd.oci.image.'
native = {'architecture': {'x86_64': 'amd64', 'aarch64': 'arm64'}[platform.machine()], 'os': 'linux'}
def text(**fields): return json.dumps(fields).encode()
def blob(data, kind, **more):
    name = 'sha256:' + hashlib.sha256(data).hexdigest(); blobs[name] = data
    return {'mediaType': kind, 'digest': name, 'size': len(data), **more}
layer = blob(open('layer.tgz', 'rb').read(), OCI + 'layer.v1.tar+gzip')
blobs['v1'] = text(schemaVersion=2, mediaType=OCI + 'manifest.v1+json', config=blob(text(**native), OCI + 'config.v1+json'), layers=[layer])
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'
    def answer(self, code, data, *headers):
        self.send_response(code)
        for header in headers or [('Content-Length', len(data))]: self.send_header(*header)
        self.end_headers(); self.wfile.write(data)
    def do_GET(self): self.answer(200, blobs[self.path.split('/')[-1]])
def serve():
    server = http.server.ThreadingHTTPServer(('127.0.0.1', 5000), Handler)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain('cert.pem', 'key.pem'); server.socket = tls.wrap_socket(server.socket, server_side=True)
    open('ready', 'w').close(); server.serve_forever()
