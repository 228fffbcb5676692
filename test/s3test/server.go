// Package s3test gives a test a real S3 server on loopback, SeaweedFS, and a proxy that makes faults on the way to it.
package s3test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// Bucket is the server's only one.
const Bucket = "farm"

// A Server refuses any request that is not signed with its credentials.
type Server struct {
	url         *url.URL
	credentials aws.Credentials
	transport   *http.Transport
}

// Start returns once the server takes objects. It lasts until the test and its subtests have ended.
func Start(t *testing.T) *Server {
	if _, err := exec.LookPath("weed"); err != nil {
		rigtest.SkipOutsideCI(t, "this test needs SeaweedFS's weed")
	}
	s := &Server{credentials: aws.Credentials{AccessKeyID: rand.Text(), SecretAccessKey: rand.Text()}, transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	dir, sockets := t.TempDir(), must.Get(os.MkdirTemp("", "weed")) // a socket's path must be short
	must.Pass(t, os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin"]}]}`, s.credentials.AccessKeyID, s.credentials.SecretAccessKey), 0o600))
	argv := []string{"weed", "-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-filer.localSocket=" + sockets + "/filer", "-s3.localSocket=" + sockets + "/s3"}
	left := []string{sockets}
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		port, grpcPort := loopback.Reserve(t), loopback.Reserve(t)
		argv = append(argv, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, grpcPort))
		left = append(left, fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, grpcPort)) // no flag moves it
		s.url = &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port)}             // the last is the one for S3
	}
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	ctx, kill := context.WithCancel(context.Background())
	weed := probe.Command(ctx, argv...)
	weed.Dir, weed.Env, weed.Stdout, weed.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log
	must.Pass(t, weed.Start(), log.Close())
	t.Cleanup(func() {
		kill()
		_ = weed.Wait() // it has been killed
		s.transport.CloseIdleConnections()
		for _, path := range left {
			must.Pass(t, os.RemoveAll(path))
		}
		if said := must.Get(os.ReadFile(log.Name())); t.Failed() {
			t.Logf("the log of weed ends:\n%s", said[max(0, len(said)-1500):])
		}
	})
	poll.Wait{Limit: 3 * time.Minute, Every: 100 * time.Millisecond}.Until(t, "the S3 server takes an object", func() bool {
		_, _ = s.call(http.MethodPut, "", nil)                           // the bucket may exist by now
		_, err := s.call(http.MethodPut, "/ready", make([]byte, 20<<20)) // its first write of several chunks takes 13 s, and may fail
		return err == nil
	})
	return s
}

func (s *Server) sign(request *http.Request) {
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	must.Do(v4.NewSigner().SignHTTP(request.Context(), s.credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now(),
		func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }))
}

func (s *Server) call(method, path string, content []byte) ([]byte, error) {
	escaped := strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(path))
	request := must.Get(http.NewRequest(method, s.url.String()+"/"+Bucket+escaped, bytes.NewReader(content)))
	s.sign(request)
	reply, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if reply.StatusCode >= 300 {
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, reply.Status, body)
	}
	return body, err
}

// Put writes or overwrites an object.
func (s *Server) Put(key string, content []byte) { must.Get(s.call(http.MethodPut, "/"+key, content)) }

// Get returns an object, or nil if there is none.
func (s *Server) Get(key string) []byte {
	content, err := s.call(http.MethodGet, "/"+key, nil)
	if err != nil && !strings.Contains(err.Error(), "NoSuchKey") {
		panic(err)
	}
	return content
}

// Delete removes an object.
func (s *Server) Delete(key string) { must.Get(s.call(http.MethodDelete, "/"+key, nil)) }
