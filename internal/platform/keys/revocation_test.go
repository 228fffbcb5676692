package keys

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/test/must"
)

func loaded(t *testing.T, ring *Ring) *Ring {
	path := filepath.Join(t.TempDir(), "key")
	must.Pass(t, ring.Save(path))
	return must.Get(Load(path))
}

func nodeKey(farm *Ring, label string) *Ring {
	return must.Get(farm.IssueTo(Holder{Role: Node, Label: label}))
}

func revoking(farm *Ring, name string) []Revocation { return []Revocation{must.Get(farm.Revoke(name))} }

// admits tries a client that goes on whatever it knows of its own key.
func admits(server, client *Ring) bool {
	config := must.Get(client.Client(Node, Node))
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return client.key.certs[Node], nil }
	return connects(config, must.Get(server.Server(Node)))
}

func wantRefusal(t *testing.T, client, server *Ring, cause string) {
	t.Helper()
	_, err, _ := handshake(must.Get(client.Client(Node, Node)), must.Get(server.Server(Node)))
	if !errors.Is(err, ErrWrongKey) || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want %q", err, cause)
	}
}

func TestARevocationShutsOutOneNameInBothDirections(t *testing.T) {
	for label, name := range map[string]string{"r1": "r1", "": "unlabelled-node"} {
		farm := must.Get(Generate())
		host, leaked := nodeKey(farm, "r2"), nodeKey(farm, label)
		signature := leaked.Sign(Node, nil)
		if !admits(host, leaked) || !host.Signed(Node, nil, signature) || !host.Learn(revoking(farm, name)) || host.Learn(revoking(farm, name)) {
			t.Fatal("the key did not work at first, or the revocation was not new exactly once")
		}
		if admits(host, leaked) || host.Signed(Node, nil, signature) {
			t.Errorf("%s still works", name)
		}
		wantRefusal(t, leaked, host, "this side's key "+name+" has been revoked")
		wantRefusal(t, host, leaked, "the other side's key "+name+" has been revoked")
		if !admits(host, farm) || !admits(host, nodeKey(farm, "r10")) || host.Problem() != nil {
			t.Errorf("revoking %s harmed another key", name)
		}
		if leaked.Learn(revoking(farm, name)) && (admits(leaked, nodeKey(farm, label)) || leaked.Problem() == nil) {
			t.Error("a host with the revoked key admits a copy of it, or has no problem")
		}
	}
}

func TestOnlyAKeysOwnFarmRevokesIt(t *testing.T) {
	farm, next, stranger := must.Get(Generate()), must.Get(Generate()), must.Get(Generate())
	host := must.Get(nodeKey(farm, "r2").Trusting(next))
	if _, err := must.Get(farm.Issue(Origin)).Revoke("r1"); !errors.Is(err, ErrWrongRole) {
		t.Errorf("an origin's key gave %v", err)
	}
	if _, err := farm.Revoke(farmLabel); err == nil {
		t.Error("the farm's key revoked itself")
	}
	renamed := must.Get(farm.Revoke("r3"))
	renamed.Name = "r1"
	if host.Learn(append(revoking(stranger, "r1"), renamed, Revocation{})) || host.RevocationSum() != "" {
		t.Error("it took a false revocation")
	}
	host.Learn(revoking(farm, "r1"))
	if !admits(host, must.Get(nodeKey(next, "r1").Trusting(farm))) {
		t.Error("the next farm cannot use the label")
	}
}

func TestAHandshakeHasRoomForEveryRevocation(t *testing.T) {
	farm := must.Get(Generate())
	var all []Revocation
	for i := range 2 * MaxRevocations { // commands that run at once can pass the limit
		all = append(all, revoking(farm, fmt.Sprintf("k%04d", i))...)
	}
	host := nodeKey(farm, "host")
	host.Recall(all)
	wantRefusal(t, nodeKey(farm, "k0999"), host, "revoked")
	if !admits(host, farm) || admits(host, nodeKey(farm, "k1999")) {
		t.Error("it refuses a good key, or admits a revoked one")
	}
}

// watchedBy connects two rings in a bubble, and tells whether the first has since closed the connection.
func watchedBy(t *testing.T, server, client *Ring) (closed func() bool) {
	near, far := net.Pipe()
	conn := tls.Server(far, must.Get(server.Server(Node)))
	go func() { _, _ = io.Copy(io.Discard, tls.Client(near, must.Get(client.Client(Node, Node)))) }()
	watch := server.Watcher()
	must.Pass(t, conn.Handshake())
	watch(conn)
	var ended atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		ended.Store(true)
	}()
	return func() bool { synctest.Wait(); return ended.Load() }
}

func TestOpenConnectionsEndWithTheirKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		farm := must.Get(Generate())
		host := loaded(t, nodeKey(farm, "host"))
		brief := must.Get(farm.IssueTo(Holder{Role: Node, Label: "brief", Expires: time.Now().Add(time.Minute)}))
		leakClosed, briefClosed := watchedBy(t, host, nodeKey(farm, "leak")), watchedBy(t, host, brief)
		time.Sleep(39 * time.Second)
		if leakClosed() || brief.Standing().Due {
			t.Error("a connection was closed, or a key is due, too soon")
		}
		host.Learn(revoking(farm, "leak"))
		if !leakClosed() {
			t.Error("the revoked key's connection is open")
		}
		time.Sleep(20 * time.Second)
		if briefClosed() || !brief.Standing().Due || brief.Problem() != nil || host.Standing().Due {
			t.Error("just before its end, a key should work and be the only one that is due")
		}
		time.Sleep(3 * time.Second)
		if !briefClosed() || admits(host, brief) || brief.Problem() == nil {
			t.Error("the expired key still works")
		}
		wantRefusal(t, brief, host, "brief expired at 2000-01-01T00:01:00Z")
		if !host.Signed(Node, nil, brief.Sign(Node, nil)) {
			t.Error("an expired key's signature is void")
		}
	})
}

func TestRevocationsOutlastANewKeyFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		farm := must.Get(Generate())
		host := loaded(t, nodeKey(farm, "old"))
		host.Learn(revoking(farm, "old"))
		must.Pass(t, os.Remove(host.path), nodeKey(farm, "new").Save(host.path))
		time.Sleep(reloadPeriod)
		if host.Problem() != nil || admits(host, nodeKey(farm, "old")) {
			t.Error("the new key is not in use, or the old one works again")
		}
	})
}

func TestConnectionsDoNotOutliveThisSidesPresentKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		farm := must.Get(Generate())
		host := loaded(t, nodeKey(farm, "first"))
		replace := func(label string, expires time.Time) {
			must.Pass(t, os.Remove(host.path), must.Get(farm.IssueTo(Holder{Role: Node, Label: label, Expires: expires})).Save(host.path))
			time.Sleep(2 * reloadPeriod)
		}
		closed := watchedBy(t, host, farm)
		replace("second", time.Time{})
		if !closed() {
			t.Error("a connection goes on under a label that a revocation of the present one would miss")
		}
		closed = watchedBy(t, host, farm)
		replace("second", time.Now().Add(time.Minute))
		if closed() {
			t.Error("a renewal has closed a connection")
		}
		time.Sleep(time.Minute)
		if !closed() {
			t.Error("a connection has outlived the renewed key")
		}
	})
}
