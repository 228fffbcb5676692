package formats

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/image/export"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/offsite"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// eachWith runs a test on each fixture that has a file or a folder.
func eachWith(t *testing.T, path string, test func(t *testing.T, dir string)) {
	found := must.Get(fs.Glob(os.DirFS("testdata"), "*/"+path))
	if len(found) == 0 {
		t.Fatal("no fixture has", path)
	}
	for _, path := range found {
		name, _, _ := strings.Cut(path, "/")
		t.Run(name, func(t *testing.T) { test(t, copyOf(t, name)) })
	}
}

func TestFurtherDisksAndThoseOfLinksAndFilesKeepTheirWrites(t *testing.T) {
	eachWith(t, "node/vms/several", func(t *testing.T, dir string) {
		n, _, stop := start(t, dir)
		defer stop()
		for _, vm := range []string{"linked", "filed"} {
			expect(t, *must.Get(n.API().Disk(t.Context(), vm)), dir, "written.sha256")
		}
		d := *must.Get(n.API().Disk(t.Context(), "several"))
		if len(d.Disks) != 2 || d.Disks[0].Name != "data" || d.Disks[1].Name != "scratch" || d.Disks[1].Size != 1<<20 {
			t.Fatalf("the further disks are %+v", d.Disks)
		}
		expect(t, d, dir, "image.sha256")
		expect(t, nodeapi.Disk{VM: "several/data", URI: d.Disks[0].URI}, dir, "written.sha256")
	})
}

func TestAnImagesPartsAndItsDiskOpen(t *testing.T) {
	eachWith(t, "part-kernel", func(t *testing.T, dir string) {
		st, out := must.Get(store.Open(vfs.OS, filepath.Join(dir, "store"))), filepath.Join(t.TempDir(), "disk")
		r := must.Get(st.Image("parted"))
		parts := must.Get(index.New(st, r.Digest, r.Size).Parts(t.Context(), piece.Need{}))
		must.Get(export.Write(t.Context(), export.Config{Source: st, Digest: r.Digest, Size: r.Size, Parts: parts, Path: out, Format: export.Raw, Progress: func(_, _ int64) {}}))
		must.Do(st.Close())
		n, _, stop := start(t, dir)
		defer stop()
		d := *must.Get(n.API().Disk(t.Context(), "parted"))
		expect(t, d, dir, "image.sha256")
		for _, name := range []string{"empty", "kernel"} {
			want := must.Get(os.ReadFile(filepath.Join(dir, "part-"+name)))
			if !bytes.Equal(must.Get(os.ReadFile(export.PartPath(out, name))), want) || !slices.Contains(d.Parts, nodeapi.Part{Name: name, Size: int64(len(want))}) {
				t.Errorf("the part %s has other bytes, or is not among the disk's %+v", name, d.Parts)
			}
		}
	})
}

// lookUpWith asks with one of a fixture's keys.
func lookUpWith(t *testing.T, dir, key, name string, origins []string) error {
	ring := must.Get(keys.Load(filepath.Join(dir, key)))
	client := must.Get(originclient.NewClient(origins, ring, ring.Info().Role))
	defer client.Close()
	_, err := client.Resolve(t.Context(), catalog.Ref{Name: name})
	return err
}

func TestKeysKeepTheirLimitsAndImagesTheirLabels(t *testing.T) {
	eachWith(t, "revoked.key", func(t *testing.T, dir string) {
		if !slices.ContainsFunc(imagesIn(filepath.Join(dir, "store")), func(r store.Record) bool { return r.Labels.Map()["branch"] == "main" }) {
			t.Error("no image has the label")
		}
		operator, stop := startOrigin(t, dir)
		defer stop()
		if names := must.Get(operator.RevokedNames(t.Context())); !slices.Equal(names, []string{"leaked"}) {
			t.Errorf("the revoked keys are %v", names)
		}
		if err := lookUpWith(t, dir, "revoked.key", "rc", operator.Origins()); !errors.Is(err, keys.ErrWrongKey) {
			t.Errorf("the revoked key gave %v", err)
		}
		for _, key := range must.Get(fs.Glob(os.DirFS(dir), "prefixed-*.key")) {
			must.Pass(t, lookUpWith(t, dir, key, "committed", operator.Origins()))
			if lookUpWith(t, dir, key, "rc", operator.Origins()) == nil {
				t.Errorf("%s found an image outside its prefix", key)
			}
		}
	})
}

// wantRestored starts an origin and an empty host on a backup, which has taken the place of the fixture's store.
func wantRestored(t *testing.T, dir string) {
	must.Do(os.RemoveAll(filepath.Join(dir, "node")))
	operator, stop := startOrigin(t, dir)
	defer stop()
	eventually(t, "the origin says that it was restored", func() bool {
		taken, _, err := operator.Restored(t.Context())
		return err == nil && !taken.IsZero()
	})
	must.Pass(t, operator.Pardon(t.Context()))
	n := startNode(t, dir, operator.Origins()...)
	defer func() { must.Do(n.Close()) }()
	for image, file := range map[string]string{"latest": "image.sha256", "committed": "written.sha256"} {
		expect(t, must.Get(n.API().Attach(t.Context(), nodeapi.Attach{VM: image, Image: image})), dir, file)
	}
	if names := must.Get(operator.RevokedNames(t.Context())); !slices.Equal(names, []string{"leaked"}) {
		t.Errorf("the revoked keys are %v", names)
	}
}

func TestABackupInAFolderRestores(t *testing.T) {
	eachWith(t, "backup", func(t *testing.T, dir string) {
		must.Do(os.RemoveAll(filepath.Join(dir, "store")))
		must.Do(os.Rename(filepath.Join(dir, "backup"), filepath.Join(dir, "store")))
		wantRestored(t, dir)
	})
}

// serveBucket answers S3's listings and downloads from a folder, as the bucket named farm.
func serveBucket(t *testing.T, objects fs.FS) {
	mux := http.NewServeMux()
	mux.Handle("GET /farm/", http.StripPrefix("/farm/", http.FileServerFS(objects)))
	mux.HandleFunc("GET /farm", func(w http.ResponseWriter, r *http.Request) {
		var rows []byte
		for _, key := range must.Get(fs.Glob(objects, "*/*/*")) {
			if strings.HasPrefix(key, r.FormValue("prefix")) {
				rows = fmt.Appendf(rows, "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2027-01-10T12:00:00Z</LastModified></Contents>", key, must.Get(fs.Stat(objects, key)).Size())
			}
		}
		must.Get(fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", rows))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
}

func TestABackupInABucketRestores(t *testing.T) {
	eachWith(t, "bucket", func(t *testing.T, dir string) {
		serveBucket(t, os.DirFS(filepath.Join(dir, "bucket")))
		folder := must.Get(bucket.Open("s3://farm/prefix"))
		defer folder.Close()
		must.Do(os.RemoveAll(filepath.Join(dir, "store")))
		must.Get(offsite.Restore(t.Context(), folder, "", filepath.Join(dir, "store")))
		wantRestored(t, dir)
	})
}

// The log is cut back to its mark, as a power loss may leave it. Only the WAL then has the last write.
func TestAWALBringsBackFlushedWrites(t *testing.T) {
	eachWith(t, "node/vms/flushing", func(t *testing.T, dir string) {
		overlay := filepath.Join(dir, "node/vms/flushing/overlay")
		log := must.Get(filepath.Glob(filepath.Join(overlay, "*.log")))[0]
		must.Do(os.Truncate(log, int64(binary.LittleEndian.Uint64(must.Get(os.ReadFile(filepath.Join(overlay, "mark")))))))
		must.Do(os.Remove(must.Get(filepath.Glob(filepath.Join(overlay, "acknowledged *")))[0])) // it is a link to the log
		n, _, stop := start(t, dir)
		defer stop()
		expect(t, *must.Get(n.API().Disk(t.Context(), "flushing")), dir, "written.sha256")
	})
}
