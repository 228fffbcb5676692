# For the scripts about commands that are killed while their request is held up: a lone origin, and ways to use it.
O = "127.0.0.1:7400"; farm(O); daemon("origin", "origin", "--listen", O, "--store", "s"); until(answers)
def publish(name, how=must):
    if not os.path.exists(name + ".raw"): open(name + ".raw", "wb").write(os.urandom(1 << 20))
    return how("publish", name + ".raw", "--format", "raw", "--name", name)
def images(): return {l.split()[0]: l.replace(",", " ").split()[1:] for l in must("images").splitlines() if l.strip()}
healed = threading.Event()
def interrupted(n, *a):
    """Runs a command over a link that stalls from the command's nth packet until it is healed, and kills the command."""
    server, sent, stalled = socket.create_server(("127.0.0.1", 0)), [0], threading.Event()
    def pump(src, dst, up):
        try:
            while data := src.recv(65536):
                sent[0] += up
                if up and sent[0] >= n: stalled.set(); healed.wait()
                dst.sendall(data)
        except OSError: pass
        healed.wait(); time.sleep(1); dst.close()
    def serve():
        while True:
            c, o = server.accept()[0], socket.create_connection(("127.0.0.1", 7400))
            for args in (c, o, 1), (o, c, 0): threading.Thread(target=pump, args=args, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    p = sp.Popen([SB, *a, "--origins", "127.0.0.1:%d" % server.getsockname()[1]], stdin=sp.DEVNULL, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    end = time.time() + 5
    while p.poll() is None and not stalled.wait(.01) and time.time() < end: pass
    p.kill()
    return p.wait() < 0 and stalled.is_set()
