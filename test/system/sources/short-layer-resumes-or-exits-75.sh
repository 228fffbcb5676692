#!/usr/bin/env bash
# N2625: publishing.md (a download resumes after a break) and settings.md (exit 1 would fail again): a pull-through cache sends a layer in chunks,
# with no length, and ends its first reply cleanly halfway, as when its own source breaks off. The manifest states the layer's size, but
# publish reports a wrong checksum and exits 1. The same command then succeeds.
# CONTROL=1 sends the whole layer in the same way.
. "${LIB:?}/preamble.bash"
. "$LIB/registry.bash"
pull <<'E'
cuts = [] if control else [layer["size"] // 2]
class Handler(Handler):
    def do_GET(self):
        if not self.path.endswith(layer['digest']): return super().do_GET()
        data = blobs[layer['digest']][:cuts.pop() if cuts else None]
        self.answer(200, b'%x\r\n%s\r\n0\r\n\r\n' % (len(data), data), ('Transfer-Encoding', 'chunked'))
E
[ "$got" = "$want" ] && right "the disk was published"
[ $code = 75 ] && [ "$CONTROL" != 1 ] && right "exit 75: $(cat said)"
wrong "exit $code for a break that a repeat cures: $(cat said)"
