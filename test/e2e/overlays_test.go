package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

type publishedChange struct {
	Digest string
	Unread int64
}

// withOverlay publishes rc1.raw, and makes rc2.qcow2 on it. It returns the disk of that overlay.
func withOverlay(t *testing.T) (operator, []byte) {
	o := newOperator(t, 1).up()
	o.Hosts[0].Env = append(o.Hosts[0].Env, "XDG_CACHE_HOME="+t.TempDir())
	data := o.image("rc1.raw", "gen:64MiB")
	o.run("publish rc1.raw --name rc1 --tag latest")
	tool(t, "qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", "rc1.raw", o.path("rc2.qcow2"))
	tool(t, "qemu-io", o.path("rc2.qcow2"), "-c", "write -P 7 63M 1M")
	copy(data[63*mib:], bytes.Repeat([]byte{7}, mib))
	return o, data
}

// losePiece is rotPiece with the hosts stopped, since the origins would mend the piece from one that holds it.
func losePiece(o operator) (offset int64) {
	must.Pass(o.t, o.Hosts.Stop())
	return rotPiece(o)
}

// rotPiece damages a piece in the middle of rc1 on every origin, in place and unnoticed. It returns the piece's offset.
func rotPiece(o operator) (offset int64) {
	for _, origin := range o.Origins {
		s := must.Get(store.Open(vfs.OS, origin.Data))
		r := must.Get(s.Image("rc1"))
		entries := must.Get(index.New(s, r.Digest, r.Size).Lookup(o.t.Context(), piece.Need{}, nil, 0, r.Size))
		stored := must.Get(s.Read(entries[len(entries)/2].Ref.Name))
		offset = entries[len(entries)/2].Offset
		s.Close()
		for _, path := range must.Get(filepath.Glob(origin.Data + "/packs/*.pack")) {
			if at := bytes.Index(must.Get(os.ReadFile(path)), stored); at >= 0 {
				must.Pass(o.t, os.Chmod(path, 0o600))
				pack := must.Get(os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0))
				must.Get(pack.WriteAt([]byte("rotten"), int64(at+len(stored)/2)))
				must.Pass(o.t, pack.Close())
			}
		}
	}
	return offset
}

func TestAnOverlayOnANamedBaseHasTheDigestOfItsDisk(t *testing.T) {
	t.Parallel()
	o, data := withOverlay(t)
	base := o.run("publish rc1.raw --name rc1")
	must.Pass(t, os.Remove(o.path("rc1.raw")), os.WriteFile(o.path("flat.raw"), data, 0o600))
	o.fails("publish rc2.qcow2 --name rc2 --base latest", 1, "is a tag")
	o.fails("publish rc2.qcow2 --name rc2 --base rc1", 1, "nothing shows that it is rc1")
	tool(t, "qemu-img", "rebase", "-u", "-F", "raw", "-b", "rc1@"+base, o.path("rc2.qcow2"))
	change := runJSON[publishedChange](o, "publish rc2.qcow2 --name rc2 --base rc1")
	if whole := o.run("publish flat.raw --name flat"); change.Digest != whole || change.Unread < 32*mib {
		t.Errorf("it gives %+v, and a whole reading %s", change, whole)
	}
	expect(t, dial(t, o.run("attach rc2 --vm vm")), 0, data)
}

// A base stands for the topmost file's backing file, so the chain's middle would be left out.
func TestAChainIsNotPublishedOnTheImageAtItsBottom(t *testing.T) {
	t.Parallel()
	o, _ := withOverlay(t)
	tool(t, "qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", "rc2.qcow2", o.path("rc3.qcow2"))
	o.fails("publish rc3.qcow2 --name rc3 --follow-backing --base rc1", 2, "can't be used together")
}

func TestAnOverlayThatMustReadALostPieceOfItsBaseIsWorthRepeating(t *testing.T) {
	t.Parallel()
	o, _ := withOverlay(t)
	at := losePiece(o)
	tool(t, "qemu-img", "create", "-f", "qcow2", "-o", "cluster_size=512", "-F", "raw", "-b", "rc1.raw", o.path("near.qcow2"))
	tool(t, "qemu-io", o.path("near.qcow2"), "-c", fmt.Sprintf("write -P 7 %d 512", at))
	o.fails("publish near.qcow2 --name near --base rc1", 75, "publish rc1 again")
	o.run("publish rc1.raw --name rc1")
	o.run("publish near.qcow2 --name near --base rc1")
}

func TestAnOverlayMendsAnUnreadPieceThatHasRottedOnEveryOrigin(t *testing.T) {
	t.Parallel()
	o, data := withOverlay(t)
	if runJSON[publishedChange](o, "publish rc1.raw --name again").Unread == 0 {
		t.Skip("needs a farm's folder on ext4, XFS or Btrfs")
	}
	losePiece(o)
	if mended := runJSON[published](o, "publish rc2.qcow2 --name rc2 --follow-backing"); mended.Sent == 0 {
		t.Error("the second reading sent nothing")
	}
	o.start(o.Hosts)
	expect(t, dial(t, o.run("attach rc2 --vm vm")), 0, data)
}

func TestAnOverlayOnARottenNamedBaseSucceedsOnlyOnceThatIsMended(t *testing.T) {
	t.Parallel()
	o, data := withOverlay(t)
	losePiece(o)
	o.fails("publish rc2.qcow2 --name rc2 --base rc1 --tag latest", 75, "publish rc1 again")
	o.run("publish rc1.raw --name rc1")
	o.run("publish rc2.qcow2 --name rc2 --base rc1 --tag latest")
	o.start(o.Hosts)
	expect(t, dial(t, o.run("attach latest --vm vm")), 0, data)
}
