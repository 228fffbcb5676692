package keys

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/test/must"
)

func socket(fd int) net.Conn {
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	return must.Get(net.FileConn(file))
}

// handshake returns the role that the server saw, and each side's error.
func handshake(client, server *tls.Config) (seen Role, clientErr, serverErr error) {
	pair := must.Get(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	near, far := socket(pair[0]), socket(pair[1])
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer far.Close()
		conn := tls.Server(far, server)
		serverErr = conn.Handshake()
		seen = Peer(conn.ConnectionState()).Role
	}()
	conn := tls.Client(near, client)
	if clientErr = conn.Handshake(); clientErr == nil {
		_, _ = io.Copy(io.Discard, near)
	}
	near.Close()
	<-done
	return seen, clientErr, serverErr
}

func connects(client, server *tls.Config) bool {
	_, clientErr, serverErr := handshake(client, server)
	return clientErr == nil && serverErr == nil
}

func TestRoles(t *testing.T) {
	farm := must.Get(Generate())
	node := must.Get(farm.Issue(Node))
	origin := must.Get(must.Get(farm.Issue(Origin)).Server(Origin))
	for _, role := range roles {
		for _, ring := range []*Ring{farm, must.Get(farm.Issue(role))} {
			if seen, clientErr, serverErr := handshake(must.Get(ring.Client(role, Origin)), origin); seen != role || clientErr != nil || serverErr != nil {
				t.Errorf("%s: seen as %q, errors %v and %v", role, seen, clientErr, serverErr)
			}
		}
	}
	if _, err, _ := handshake(must.Get(node.Client(Node, Origin)), must.Get(node.Server(Node))); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a node at an origin's address gave %v", err)
	}
	_, asOrigin := node.Server(Origin)
	_, asPublisher := node.Client(Publisher, Origin)
	_, issuing := node.Issue(Publisher)
	_, unknown := farm.Issue("admin")
	if asOrigin == nil || asPublisher == nil || issuing == nil || unknown == nil {
		t.Errorf("want four errors: %v, %v, %v, %v", asOrigin, asPublisher, issuing, unknown)
	}
}

func TestALimitedKeyCannotPassForAnother(t *testing.T) {
	farm := must.Get(Generate())
	holders := []Holder{{Role: Publisher}, {Role: Publisher, Label: "ci"}, {Role: Contributor, Prefix: "ci"},
		{Role: Contributor, Label: "ci", Prefix: "failed-"}, {Role: Contributor, Label: "ci", Prefix: "f"},
		{Role: Publisher, Label: "ci", Expires: time.Unix(4e9, 0).UTC()}, {Role: Publisher, Label: "ci", Expires: time.Unix(5e9, 0).UTC()}}
	var files []keyFile
	for _, holder := range holders {
		path := filepath.Join(t.TempDir(), "key")
		must.Pass(t, must.Get(farm.IssueTo(holder)).Save(path))
		ring := must.Get(Load(path))
		if got := ring.Info().Holder; got != holder {
			t.Errorf("%#v became %#v", holder, got)
		}
		for _, other := range files {
			other.Secret = ring.key.file.Secret
			if _, err := open(other); err == nil {
				t.Errorf("the secret of %#v fits another certificate", holder)
			}
		}
		files = append(files, ring.key.file)
	}
	for _, holder := range []Holder{{Role: Contributor}, {Role: Node, Prefix: "failed-"}, {Role: Publisher, Label: "two\nlines"}, {Role: Node, Label: farmLabel}} {
		if _, err := farm.IssueTo(holder); err == nil {
			t.Errorf("%#v was issued", holder)
		}
	}
}

func TestOtherFarmIsRefusedWithTheCause(t *testing.T) {
	ours, theirs := must.Get(Generate()), must.Get(Generate())
	server := must.Get(ours.Server(Node))
	_, clientErr, serverErr := handshake(must.Get(theirs.Client(Node, Node)), server)
	if !errors.Is(clientErr, ErrWrongKey) || !errors.Is(ours.Explain(serverErr), ErrWrongKey) {
		t.Errorf("got %v and %v", clientErr, serverErr)
	}
	oneWay := must.Get(must.Get(theirs.Trusting(ours)).Client(Node, Node))
	if _, clientErr, _ = handshake(oneWay, server); !errors.Is(clientErr, ErrWrongKey) {
		t.Errorf("with trust one way, got %v", clientErr)
	}
	// The server's own check, with a client that does not stop by itself.
	for _, cert := range []*tls.Certificate{theirs.key.certs[Node], {}} {
		oneWay.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil }
		if _, _, serverErr = handshake(oneWay, server); serverErr == nil {
			t.Error("the server accepted a stranger")
		}
	}
}

func TestClocksDoNotMatter(t *testing.T) {
	farm := must.Get(Generate())
	client, server := must.Get(farm.Client(Node, Node)), must.Get(farm.Server(Node))
	client.Time = func() time.Time { return time.Date(1969, 1, 1, 0, 0, 0, 0, time.UTC) }
	server.Time = func() time.Time { return time.Date(12000, 1, 1, 0, 0, 0, 0, time.UTC) }
	if !connects(client, server) {
		t.Fatal("the handshake failed")
	}
}

func TestSaveIsPrivateAndNeverOverwrites(t *testing.T) {
	dir := t.TempDir()
	path, farm := filepath.Join(dir, "key"), must.Get(Generate())
	if err := farm.Save(path); err != nil {
		t.Fatal(err)
	}
	if must.Get(Generate()).Save(path) == nil || must.Get(Load(path)).Info().Farm != farm.Info().Farm {
		t.Error("the key was overwritten")
	}
	if mode := must.Get(os.Stat(path)).Mode(); mode != 0o600 || len(must.Get(os.ReadDir(dir))) != 1 {
		t.Errorf("mode %v, or a leftover file", mode)
	}
}

func TestAKeyLoadsAsEditorsSaveIt(t *testing.T) {
	farm, path := must.Get(Generate()), filepath.Join(t.TempDir(), "key")
	text := string(must.Get(json.Marshal(farm.key.file))) + "\r\n"
	for form, saved := range map[string]string{
		"UTF-8 with a BOM": "\ufeff" + text,
		"UTF-16":           "\xfe\xff\x00" + strings.Join(strings.Split(text, ""), "\x00"),
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if ring, err := Load(path); err != nil || ring.Info().Farm != farm.Info().Farm {
			t.Errorf("%s: %v", form, err)
		}
	}
}

// Two running daemons go through the documented rotation, one file at a time.
func TestRotationWithoutOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, fresh := must.Get(Generate()), must.Get(Generate())
		paths := []string{filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")}
		install := func(path string, ring *Ring) {
			if err := errors.Join(ring.Save(path+".new"), os.Rename(path+".new", path)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(reloadPeriod)
		}
		install(paths[0], old)
		install(paths[1], old)
		client, server := must.Get(must.Get(Load(paths[0])).Client(Node, Node)), must.Get(must.Get(Load(paths[1])).Server(Node))
		steps := []*Ring{
			must.Get(must.Get(old.Issue(Node)).Trusting(fresh)),
			must.Get(must.Get(fresh.Issue(Node)).Trusting(old)),
			must.Get(fresh.Issue(Node)),
			must.Get(must.Get(Generate()).Issue(Publisher)), // a mistake, which is ignored
		}
		for step, ring := range steps {
			for _, path := range paths {
				if install(path, ring); !connects(client, server) {
					t.Fatalf("an outage in step %d", step)
				}
			}
		}
		if err := os.WriteFile(paths[1], []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(reloadPeriod); !connects(client, server) {
			t.Error("a damaged file caused an outage")
		}
		if connects(must.Get(must.Get(old.Trusting(fresh)).Client(Node, Node)), server) {
			t.Error("the old farm is still trusted")
		}
	})
}

func FuzzParse(f *testing.F) {
	farm := must.Get(Generate())
	f.Add(must.Get(json.Marshal(farm.key.file)))
	f.Add(must.Get(json.Marshal(must.Get(must.Get(farm.Issue(Node)).Trusting(farm)).key.file)))
	f.Fuzz(func(t *testing.T, data []byte) {
		k, err := parse(data)
		if err != nil {
			return
		}
		for _, cert := range k.certs {
			if !signedBy(k.file.Farm, cert.Leaf) {
				t.Fatal("accepted a certificate that its farm did not sign")
			}
		}
	})
}

func BenchmarkHandshake(b *testing.B) {
	node := must.Get(must.Get(Generate()).Issue(Node))
	client, server := must.Get(node.Client(Node, Node)), must.Get(node.Server(Node))
	for b.Loop() {
		if !connects(client, server) {
			b.Fatal("the handshake failed")
		}
	}
}
