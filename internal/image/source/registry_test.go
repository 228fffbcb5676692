package source

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2"
	orasremote "oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"

	"swarmboot/internal/image/source/remote"

	"swarmboot/internal/image/piece"
	"swarmboot/test/imagetest"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

const (
	user, password = "ci", "secret-password"
	htpasswd       = user + ":$2b$04$qx1QovsbIjaC5.JARHSzbuKTPAuH0.hLayxzBFoRU.kMrIwL9/QMW"
)

// A testRegistry is the real docker-registry, on plain HTTP and behind a password.
type testRegistry struct {
	t       *testing.T
	host    string
	storage string
	disks   *orasremote.Repository
}

func startRegistry(t *testing.T) *testRegistry {
	imagetest.Need(t, "docker-registry")
	r := &testRegistry{t: t, host: fmt.Sprint("127.0.0.1:", loopback.Reserve(t)), storage: t.TempDir()}
	server := exec.Command("docker-registry", "serve", saveAs(t, "config.yml", fmt.Appendf(nil,
		"{version: 0.1, http: {addr: %q}, storage: {filesystem: {rootdirectory: %q}}, auth: {htpasswd: {realm: test, path: %q}}}",
		r.host, r.storage, saveAs(t, "htpasswd", []byte(htpasswd)))))
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Pass(t, server.Start())
	usual, transport := remote.Internet, new(http.Transport)
	remote.Internet.Transport, remote.Internet.FirstPause = transport, 0
	t.Cleanup(func() { _ = server.Process.Kill(); _ = server.Wait(); remote.Internet = usual })
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", r.host); err == nil {
			conn.Close()
			break
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
	r.disks = must.Get(orasremote.NewRepository(r.host + "/farm/disks"))
	r.disks.PlainHTTP = true
	r.disks.Client = &auth.Client{Client: &http.Client{Transport: transport}, Cache: auth.NewCache(),
		Credential: auth.StaticCredential(r.host, auth.Credential{Username: user, Password: password})}
	dockerLogin(t, r.host, user+":"+password)
	return r
}

func dockerConfig(t *testing.T, config string) {
	t.Setenv("DOCKER_CONFIG", filepath.Dir(saveAs(t, "config.json", []byte(config))))
}

func dockerLogin(t *testing.T, host, login string) {
	dockerConfig(t, fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, host, base64.StdEncoding.EncodeToString([]byte(login))))
}

func (r *testRegistry) address(tag string) string { return "oci://" + r.host + "/farm/disks:" + tag }

func (r *testRegistry) pushBlob(kind string, data []byte) oci.Descriptor {
	return must.Get(oras.PushBytes(r.t.Context(), r.disks, kind, data))
}

func (r *testRegistry) pushManifest(tag, kind string, fields map[string]any) oci.Descriptor {
	fields["schemaVersion"], fields["mediaType"] = 2, kind
	return must.Get(oras.TagBytes(r.t.Context(), r.disks, kind, must.Get(json.Marshal(fields)), tag))
}

// push makes an image of layers, from the bottom up.
func (r *testRegistry) push(tag string, layers ...[]byte) oci.Descriptor {
	var list []oci.Descriptor
	for _, layer := range layers {
		list = append(list, r.pushBlob("application/vnd.docker.image.rootfs.diff.tar.gzip", layer))
	}
	return r.pushManifest(tag, "application/vnd.docker.distribution.manifest.v2+json",
		map[string]any{"layers": list, "config": r.pushBlob("application/vnd.docker.container.image.v1+json", []byte("{}"))})
}

// front puts an https server before the registry, and returns its host. It passes on what intercept leaves unanswered.
func (r *testRegistry) front(intercept func(http.ResponseWriter, *http.Request) (answered bool)) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: r.host})
	proxy.Transport, proxy.ErrorLog = &http.Transport{DisableKeepAlives: true}, log.New(io.Discard, "", 0)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !intercept(w, request) {
			request.SetBasicAuth(user, password)
			proxy.ServeHTTP(w, request)
		}
	}))
	r.t.Cleanup(server.Close)
	remote.Internet.Transport = server.Client().Transport.(*http.Transport)
	return server.Listener.Addr().String()
}

type member struct {
	name string
	data []byte
}

// tarOf makes a tar archive, in which "NAME/" is a folder and "NAME@" a symbolic link.
func tarOf(members ...member) []byte {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, m := range members {
		header := &tar.Header{Name: m.name, Size: int64(len(m.data))}
		if name, link := strings.CutSuffix(m.name, "@"); link {
			header = &tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: "/etc/passwd"}
		}
		must.Do(w.WriteHeader(header))
		must.Get(w.Write(m.data))
	}
	must.Do(w.Close())
	return archive.Bytes()
}

func TestAContainerDiskIsTheOneFileUnderDisk(t *testing.T) {
	slow.Test(t)
	r, data, old := startRegistry(t), imagetest.Content(1, 2<<20), imagetest.Content(2, 1<<20)
	disk, oldDisk := member{"disk/disk.img", data}, member{"disk/old.img", old}
	for tag, layers := range map[string][][]byte{
		"plain":    {tarOf(member{"disk/", nil}, disk, member{"disks/notes", old})},
		"gzip":     {pack(t, "gzip -1", tarOf(member{"./disk/downloaded", asQcow2(t, data, "-c")}))},
		"zstd":     {pack(t, "zstd", tarOf(member{"/disk/disk.raw.xz", pack(t, "xz -0", data)}))},
		"between":  {tarOf(member{"bin/sh", old}), tarOf(disk), tarOf(member{"etc/motd", nil})},
		"replaced": {tarOf(member{disk.name, old}), tarOf(disk)},
		"deleted":  {tarOf(oldDisk), tarOf(member{"disk/.wh.old.img", nil}), tarOf(disk)},
		"emptied":  {tarOf(oldDisk), tarOf(member{"disk/.wh..wh..opq", nil}, disk)},
		"remade":   {tarOf(oldDisk), tarOf(member{".wh.disk", nil}), tarOf(disk)},
	} {
		t.Run(tag, func(t *testing.T) {
			image := r.push(tag, layers...)
			mustDownload(t, Request{Path: r.address(tag)}, data)
			mustDownload(t, Request{Path: "oci://" + r.host + "/farm/disks@" + image.Digest.String()}, data)
		})
	}
	mustDownload(t, Request{Path: r.address("plain"), SHA256: new(piece.Sum(data)), Format: Raw}, data)

	whole := pack(t, "gzip -1", tarOf(disk))
	for want, layers := range map[string][][]byte{
		"both /disk/disk.img and /disk/old.img":     {tarOf(disk, oldDisk)},
		"both /disk/old.img and /disk/disk.img":     {tarOf(disk), tarOf(oldDisk)},
		`both /disk/disk.img and /disk/a/\x1b`:      {tarOf(member{disk.name, asQcow2(t, data)}, member{"disk/a/\x1b", nil})},
		"no file under /disk":                       {tarOf(disk), tarOf(member{".wh.disk", nil})},
		"not a plain file":                          {tarOf(member{"disk/link@", nil})},
		"not a tar archive":                         {data},
		"a layer is truncated":                      {tarOf(disk)[:1<<20]},
		"a gzip file, which is truncated":           {whole[:len(whole)-1]},
		"/disk/cut.img is truncated: it has 65536 ": {tarOf(member{"disk/cut.img", truncatedDisks["GPT"]})},
	} {
		r.push("bad", layers...)
		mustFail(t, Request{Path: r.address("bad")}, want)
	}
	mustFail(t, Request{Path: r.address("absent")}, "404")

	r.push("rotten", tarOf(member{"disk/rotten", old}))
	hex := digest.FromBytes(tarOf(member{"disk/rotten", old})).Encoded()
	must.Pass(t, os.WriteFile(filepath.Join(r.storage, "docker/registry/v2/blobs/sha256", hex[:2], hex, "data"),
		tarOf(member{"disk/rotten", imagetest.Content(3, len(old))}), 0o600))
	mustFail(t, Request{Path: r.address("rotten")}, "a layer has the checksum")
}

func TestAnIndexGivesThisMachinesImage(t *testing.T) {
	r, data := startRegistry(t), imagetest.Content(1, 1<<20)
	ours, other := r.push("ours", tarOf(member{"disk/a", data})), r.push("other", tarOf(member{"disk/a", imagetest.Content(2, 4096)}))
	index := func(images ...oci.Descriptor) Request {
		r.pushManifest("index", oci.MediaTypeImageIndex, map[string]any{"manifests": images})
		return Request{Path: r.address("index")}
	}
	on := func(architecture string, image oci.Descriptor) oci.Descriptor {
		image.Platform = &oci.Platform{OS: "linux", Architecture: architecture}
		return image
	}
	mustDownload(t, index(on("s390x", other), on(runtime.GOARCH, ours)), data)
	mustDownload(t, index(on("unknown", other), ours), data)
	mustFail(t, index(on("s390x", other), on("riscv64", ours)), "@"+ours.Digest.String()+` for "linux/riscv64"`)
	mustFail(t, index(on(runtime.GOARCH, other), on(runtime.GOARCH, ours)), "choose one by its digest")

	// N2626: only an entry that says so of itself is passed over.
	side, recompressed := on(runtime.GOARCH, other), on(runtime.GOARCH, other)
	side.ArtifactType, recompressed.Annotations = "application/vnd.example.lookup", map[string]string{"io.github.containers.compression.zstd": "true"}
	mustDownload(t, index(side, recompressed, on(runtime.GOARCH, ours)), data)
	mustFail(t, index(side, side), `of type "application/vnd.example.lookup"`)
	onlyOurs := on(cmp.Or(map[string]string{"amd64": "x86_64", "arm64": "aarch64"}[runtime.GOARCH], runtime.GOARCH), ours)
	onlyOurs.Annotations = recompressed.Annotations
	mustDownload(t, index(on("s390x", other), onlyOurs), data)
}

func TestARegistryGetsDockersCredentials(t *testing.T) {
	r, data := startRegistry(t), imagetest.Content(1, 1<<20)
	r.push("v1", tarOf(member{"disk/a", data}))
	tokens := r.front(func(w http.ResponseWriter, request *http.Request) bool {
		_, given, _ := request.BasicAuth()
		switch {
		case request.URL.Path == "/token" && given == password:
			_, _ = io.WriteString(w, `{"token": "secret-token"}`)
		case request.Header.Get("Authorization") == "Bearer secret-token":
			return false
		default:
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="https://%s/token?key=secret",service="test"`, request.Host))
			http.Error(w, `{"errors": [{"code": "DENIED", "message": "`+given+`"}]}`, http.StatusUnauthorized)
		}
		return true
	})
	helper := saveAs(t, "docker-credential-own", fmt.Appendf(nil, "#!/bin/sh\necho '{\"Username\": %q, \"Secret\": %q}'\n", user, password))
	must.Pass(t, os.Chmod(helper, 0o700))
	t.Setenv("PATH", filepath.Dir(helper))
	for _, host := range []string{r.host, tokens} {
		c := Request{Path: "oci://" + host + "/farm/disks:v1"}
		dockerLogin(t, host, user+":"+password)
		mustDownload(t, c, data)
		dockerConfig(t, fmt.Sprintf(`{"credHelpers": {%q: "own"}}`, host))
		mustDownload(t, c, data)

		dockerConfig(t, `{"credsStore": "absent"}`)
		mustFail(t, c, "docker-credential-absent")
		dockerConfig(t, "{}")
		mustFail(t, c, "docker login "+host)
		dockerLogin(t, host, password)
		mustFail(t, c, "is damaged")
		dockerLogin(t, host, user+":another-secret")
		mustFail(t, c, "401 Unauthorized")
		mustFail(t, Request{Path: "oci://" + user + ":" + password + "@" + host + "/farm/disks:v1"}, "Credentials come from")
	}
}

func TestAContainerDiskSurvivesItsRegistry(t *testing.T) {
	r, data := startRegistry(t), imagetest.Content(1, 2<<20)
	blob := tarOf(member{"disk/a", data})
	image := r.push("v1", blob)
	r.push("v2", tarOf(member{"disk/a", imagetest.Content(2, 4096)}))
	storage := serve(t, func(w http.ResponseWriter, request *http.Request, n int) {
		if request.Header.Get("Authorization") != "" {
			t.Error("the registry's credentials went to its storage")
		}
		if n%2 == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		send(w, request, blob, "", 500_000)
	})
	redirecting := func(to string) Request {
		host := r.front(func(w http.ResponseWriter, request *http.Request) bool {
			switch {
			case request.Header.Get("Authorization") == "":
				w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
				w.WriteHeader(http.StatusUnauthorized)
			case strings.HasSuffix(request.URL.Path, "/blobs/"+digest.FromBytes(blob).String()):
				w.Header().Set("Location", to)
				w.WriteHeader(http.StatusTemporaryRedirect)
			default:
				return false
			}
			return true
		})
		dockerLogin(t, host, user+":"+password)
		return Request{Path: "oci://" + host + "/farm/disks:v1"}
	}
	mustDownload(t, redirecting(storage), data)
	mustFail(t, redirecting("https://127.0.0.1:x/?"+signature), "not a valid URL")
	gone := serve(t, func(http.ResponseWriter, *http.Request, int) { panic(http.ErrAbortHandler) })
	mustFail(t, redirecting(gone), gaveUp)

	swapping := r.front(func(_ http.ResponseWriter, request *http.Request) bool {
		request.URL.Path = "/v2/farm/disks/manifests/v2"
		return false
	})
	mustFail(t, Request{Path: "oci://" + swapping + "/farm/disks@" + image.Digest.String()}, "its manifest has the checksum")
	page := r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		_, _ = io.WriteString(w, "<html>Sign in</html>")
		return true
	})
	mustFail(t, Request{Path: "oci://" + page + "/farm/disks:v1"}, "not the manifest")
}

func TestAnArtifactsDiskIsItsLayer(t *testing.T) {
	r, data := startRegistry(t), partitioned(1<<20)
	file := func(kind, title string, data []byte) oci.Descriptor {
		part := r.pushBlob(kind, data)
		if title != "" {
			part.Annotations = map[string]string{oci.AnnotationTitle: title}
		}
		return part
	}
	config := r.pushBlob(oci.MediaTypeEmptyJSON, []byte("{}"))
	artifact := func(files ...oci.Descriptor) Request {
		r.pushManifest("artifact", oci.MediaTypeImageManifest, map[string]any{"layers": files, "config": config})
		return Request{Path: r.address("artifact")}
	}
	image := asQcow2(t, data)
	untitled, notes := file("application/vnd.diskimage.qcow2", "", image), file("text/plain", "notes", []byte("Boot it."))
	packed, raw := file("application/zstd", "os.qcow2.zst", pack(t, "zstd", image)), file(oci.MediaTypeImageLayer, "os.raw", data)
	mustDownload(t, artifact(untitled), data)
	mustDownload(t, artifact(raw), data)
	mustDownload(t, artifact(notes, packed), data)
	mustFail(t, artifact(raw, packed), "both os.raw and os.qcow2.zst")
	mustFail(t, artifact(file("application/wasm", "", imagetest.Content(1, 4096))), `an OCI artifact of type "application/wasm"`)

	seed := file(oci.MediaTypeImageLayer, "seed.img", imagetest.Content(1, 8192))
	mustFail(t, artifact(seed, file(oci.MediaTypeImageLayer, "rootfs.ext4", data)), "both seed.img and rootfs.ext4")
	r.pushManifest("platform", oci.MediaTypeImageManifest, map[string]any{"layers": []oci.Descriptor{raw},
		"artifactType": "application/vnd.unknown.artifact.v1", "config": r.pushBlob(oci.MediaTypeImageConfig, []byte(`{"os": "linux"}`))})
	mustDownload(t, Request{Path: r.address("platform")}, data)

	declared := artifact(untitled)
	declared.Format = Raw
	mustFail(t, declared, "is a qcow2 image")
	r.push("misnamed", tarOf(member{"disk/disk.img", converted(t, data, "vmdk")}))
	mustFail(t, Request{Path: r.address("misnamed"), Format: Raw}, "is a VMDK image")
}
