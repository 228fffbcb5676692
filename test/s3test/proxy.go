package s3test

import (
	"bytes"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/test/must"
)

// pageSize is the most keys that a listing through a Proxy gives at once.
const pageSize = "2"

// A Fault answers a request in place of the server, which it can reach through pass.
type Fault func(w http.ResponseWriter, r *http.Request, pass http.Handler)

// A Proxy stands between a test's programs and the server. It cuts every listing into small pages.
type Proxy struct {
	*Server
	// Env has all the variables that tell a program how to reach the bucket, so that it takes none from the test's environment.
	Env []string

	mu      sync.Mutex
	fault   Fault
	written []string                 // the keys, in order
	ages    map[string]time.Duration // see Age
	read    int64
}

// Proxy starts one that lasts until the test ends. It must be called before the programs that use it are made, so that it outlasts them.
func (s *Server) Proxy(t *testing.T) *Proxy {
	p := &Proxy{Server: s, ages: map[string]time.Duration{}}
	pass := &httputil.ReverseProxy{Transport: s.transport, Rewrite: p.forward, ModifyResponse: p.note, ErrorLog: log.New(io.Discard, "", 0)}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.mu.Lock()
		fault := p.fault
		p.mu.Unlock()
		if fault == nil {
			pass.ServeHTTP(w, r)
		} else {
			fault(w, r, pass)
		}
	}))
	t.Cleanup(func() { front.CloseClientConnections(); front.Close() })
	p.Env = []string{"AWS_ENDPOINT_URL=" + front.URL, "AWS_ACCESS_KEY_ID=" + s.credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s.credentials.SecretAccessKey,
		"AWS_REGION=us-east-1", "AWS_ENDPOINT_URL_S3=", "AWS_SESSION_TOKEN=", "AWS_CA_BUNDLE="}
	return p
}

// forward leaves the program's own signature on all but a listing.
func (p *Proxy) forward(r *httputil.ProxyRequest) {
	r.Out.URL.Scheme, r.Out.URL.Host = p.url.Scheme, p.url.Host
	if query := r.Out.URL.Query(); query.Has("list-type") && strings.Contains(r.In.Header.Get("Authorization"), p.credentials.AccessKeyID) {
		query.Set("max-keys", pageSize)
		r.Out.URL.RawQuery, r.Out.Header = query.Encode(), http.Header{}
		p.sign(r.Out)
	}
}

var (
	listed   = regexp.MustCompile(`(?s)<Contents>.*?</Contents>`)
	key      = regexp.MustCompile(`<Key>(.*?)</Key>`)
	modified = regexp.MustCompile(`<LastModified>(.*?)</LastModified>`)
)

func (p *Proxy) note(reply *http.Response) error {
	var page []byte
	isListing := reply.Request.URL.Query().Has("list-type")
	if isListing {
		var err error
		page, err = io.ReadAll(reply.Body)
		if err != nil {
			return err
		}
		reply.Body.Close()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case isListing:
		page = listed.ReplaceAllFunc(page, func(entry []byte) []byte {
			was := modified.FindSubmatch(entry)[1]
			then := must.Get(time.Parse(time.RFC3339, string(was))).Add(-p.ages[string(key.FindSubmatch(entry)[1])])
			return bytes.Replace(entry, was, []byte(then.Format(time.RFC3339)), 1)
		})
		reply.Body = io.NopCloser(bytes.NewReader(page))
		reply.Header.Set("Content-Length", strconv.Itoa(len(page)))
	case reply.Request.Method == http.MethodPut && reply.StatusCode == http.StatusOK:
		p.written = append(p.written, strings.TrimPrefix(reply.Request.URL.Path, "/"+Bucket+"/"))
	case reply.Request.Method == http.MethodGet:
		p.read += max(0, reply.ContentLength)
	}
	return nil
}

// SetFault applies to the requests that follow, and nil ends it.
func (p *Proxy) SetFault(fault Fault) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fault = fault
}

// Written lists the keys with some text in them that have been written through the proxy, in order.
func (p *Proxy) Written(text string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.written), func(key string) bool { return !strings.Contains(key, text) })
}

// BytesRead counts those of objects that have been asked for through the proxy.
func (p *Proxy) BytesRead() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.read
}

// Age makes listings show all that has been written so far as that much older.
func (p *Proxy) Age(by time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range slices.Compact(slices.Sorted(slices.Values(p.written))) {
		p.ages[key] += by
	}
}

// Refuse is a Fault that answers with one of S3's errors.
func Refuse(status int, code string) Fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code><Message>from the test</Message></Error>") // the program may have gone
	}
}

// Cut is a Fault that breaks the connection in the middle of the reply. The server has then carried the request out.
func Cut(w http.ResponseWriter, r *http.Request, pass http.Handler) {
	if body := relay(w, r, pass); len(body) > 0 {
		_, _ = w.Write(body[:len(body)/2]) // the program may have gone
		w.(http.Flusher).Flush()
	}
	panic(http.ErrAbortHandler)
}

// Flip is a Fault that changes a byte in the middle of the reply.
func Flip(w http.ResponseWriter, r *http.Request, pass http.Handler) {
	if body := relay(w, r, pass); len(body) > 0 {
		body[len(body)/2] ^= 1
		_, _ = w.Write(body) // the program may have gone
	}
}

// relay passes on a reply's header, and returns its body.
func relay(w http.ResponseWriter, r *http.Request, pass http.Handler) []byte {
	reply := httptest.NewRecorder()
	pass.ServeHTTP(reply, r)
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	return reply.Body.Bytes()
}

// InTurn is a Fault that gives each distinct request some faults, one for each try, and then lets it pass.
// A request that resumes a download is a distinct one only if it starts in another MiB.
func InTurn(faults ...Fault) Fault {
	var mu sync.Mutex
	tries := map[string]int{}
	return func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		from, _, _ := strings.Cut(strings.TrimPrefix(r.Header.Get("Range"), "bytes="), "-")
		offset, _ := strconv.Atoi(from) // 0 without a range
		request := r.Method + r.URL.String() + strconv.Itoa(offset>>20)
		mu.Lock()
		try := tries[request]
		tries[request]++
		mu.Unlock()
		if try < len(faults) {
			faults[try](w, r, pass)
		} else {
			pass.ServeHTTP(w, r)
		}
	}
}

// Only is a Fault for the requests of one method whose paths have some text.
func Only(method, text string, fault Fault) Fault {
	return func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if r.Method == method && strings.Contains(r.URL.Path, text) {
			fault(w, r, pass)
		} else {
			pass.ServeHTTP(w, r)
		}
	}
}

// Hold returns a Fault that keeps requests from the server until release. The channel is closed once it has one.
func Hold() (fault Fault, holding <-chan struct{}, release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	arrive := sync.OnceFunc(func() { close(held) })
	return func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		body, err := io.ReadAll(r.Body) // only then does the context end with the connection
		arrive()
		select {
		case <-released:
			r.Body = io.NopCloser(bytes.NewReader(body))
			if err == nil {
				pass.ServeHTTP(w, r)
			}
		case <-r.Context().Done():
		}
	}, held, sync.OnceFunc(func() { close(released) })
}
