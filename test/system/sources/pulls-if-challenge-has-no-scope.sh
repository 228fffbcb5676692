#!/usr/bin/env bash
# N2624: I10 (oci:// reads container disks): a registry's challenge names its token service and no scope, and that service grants only what is asked
# for. Docker, Podman and oras ask to pull from the repository. publish asks for nothing, is refused, and advises `docker login`.
# CONTROL=1 puts the scope in the challenge.
. "${LIB:?}/preamble.bash"
. "$LIB/registry.bash"
pull <<'E'
class Handler(Handler):
    def do_GET(self):
        if self.path.startswith('/token'):
            return self.answer(200, text(token='pull' if 'repository:vm:pull' in urllib.parse.unquote(self.path) else 'nothing'))
        if self.headers.get('Authorization') != 'Bearer pull':
            challenge = 'Bearer realm="https://127.0.0.1:5000/token",service="test"' + control * ',scope="repository:vm:pull"'
            return self.answer(401, b'', ('WWW-Authenticate', challenge), ('Content-Length', 0))
        super().do_GET()
E
[ "$got" = "$want" ] || wrong "exit $code for a public image: $(cat said)"
right "the disk was published"
