package source

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func TestBackingNamesAreResolvedAsTheKernelDoes(t *testing.T) {
	t.Chdir(t.TempDir())
	right := imagetest.Content(1, 1<<20)
	must.Pass(t, os.MkdirAll("builds/42/out", 0o700), os.Symlink("builds/42/out", "latest"),
		os.WriteFile("builds/42/base", right, 0o600), os.WriteFile("base", imagetest.Content(2, 1<<20), 0o600))
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", "../base", "-F", "raw", "builds/42/out/top")
	for _, from := range [][2]string{{".", "latest/top"}, {"latest", "top"}} {
		t.Chdir(from[0])
		disk := crashfs.New(1)
		mustRun(t, disk, Request{Name: "a", Path: from[1], FollowBacking: true, Format: Qcow2})
		imagetest.MustHold(t, disk, "a", right)
	}
}

func TestRandomChainsReadAsInQEMU(t *testing.T) {
	options := []string{"cluster_size=512", "extended_l2=on,cluster_size=16k", "compat=0.10", "cluster_size=4k",
		"extended_l2=on,cluster_size=128k", "cluster_size=64k,compression_type=zstd"}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range options {
		below, format := imagetest.WriteSparse(t, imagetest.Content(1, 3<<20+512)), "raw"
		for layer := range 3 {
			path, mib := filepath.Join(t.TempDir(), "layer"), 2+random.IntN(14)
			imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-o", options[(round+layer)%len(options)], "-b", below, "-F", format, path, fmt.Sprint(mib, "M"))
			script := []string{path, "-t", "unsafe", "-c", fmt.Sprintf("write -c -P 200 %dM 256k", random.IntN(mib))}
			for i := range 6 {
				write := []string{fmt.Sprint("write -P ", i+1), "write -z", "write -z -u"}[random.IntN(3)]
				script = append(script, "-c", fmt.Sprintf("%s %d %d", write, 512*random.IntN(2048*(mib-1)), 512*(1+random.IntN(400))))
			}
			imagetest.QEMU(t, "qemu-io", script...)
			below, format = path, "qcow2"
		}
		imagetest.QEMU(t, "qemu-img", "convert", "-O", "raw", below, below+".raw")
		want, err := os.ReadFile(below + ".raw")
		must.Pass(t, err)
		disk := crashfs.New(1)
		mustRun(t, disk, Request{Name: "a", Path: below, FollowBacking: true, Format: Qcow2})
		imagetest.MustHold(t, disk, "a", want)
	}
}

func TestAnImageWhoseLastClustersWereFreedIsStillQcow2(t *testing.T) {
	data := partitioned(4 << 20)
	for name, steps := range map[string][]string{
		"a snapshot":          {"qemu-img snapshot -c s", "qemu-img snapshot -d s"},
		"a bitmap":            {"qemu-img bitmap --add IMAGE b", "qemu-img bitmap --remove IMAGE b"},
		"a snapshot's writes": {"qemu-img snapshot -c s", "qemu-io -c write_0_3M", "qemu-img snapshot -a s", "qemu-img snapshot -d s"},
	} {
		t.Run(name, func(t *testing.T) {
			path := saveAs(t, "cloud.img", asQcow2(t, data))
			for _, step := range steps {
				if !strings.Contains(step, "IMAGE") {
					step += " IMAGE"
				}
				argv := strings.Fields(step)
				for i, arg := range argv {
					argv[i] = strings.NewReplacer("_", " ", "IMAGE", path).Replace(arg)
				}
				imagetest.QEMU(t, argv[0], argv[1:]...)
			}
			mustDownload(t, Request{Path: path}, data)
		})
	}
}

func TestAQcow2ImagesHolesAreNotRead(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, image := range [][3]string{{"subclusters", "extended_l2=on,cluster_size=128k", "40G"},
		{"preallocated", "preallocation=metadata", "4G"}, {"overlay", "backing_file=subclusters,backing_fmt=qcow2", "1T"}} {
		imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-o", image[1], image[0], image[2])
		imagetest.QEMU(t, "qemu-io", "-c", "write -P 1 1G 64k", "-c", "write -P 2 3G 64k", image[0])
		var steps int
		var last Progress
		mustRun(t, crashfs.New(1), Request{Name: "a", Path: image[0], FollowBacking: true, Format: Qcow2, Progress: func(p Progress) { steps, last = steps+1, p }})
		if steps > 10 || last.Data != 128<<10 {
			t.Errorf("%s: %d bytes of data took %d steps", image[0], last.Data, steps)
		}
	}
}

func TestABackingNameMayStartWithAProtocol(t *testing.T) {
	t.Chdir(t.TempDir())
	right, wrong := imagetest.Content(1, 1<<20), imagetest.Content(2, 1<<20)
	must.Pass(t, os.Mkdir("out", 0o700))
	for name, data := range map[string][]byte{"base": right, "out/a:b": right, "out/base": wrong, "out/file:base": wrong, "out/nbd:base": wrong} {
		must.Pass(t, os.WriteFile(name, data, 0o600))
	}
	for _, backing := range []string{"file:base", "./a:b", "nbd:base"} {
		imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-u", "-b", backing, "-F", "raw", "out/top", "1M")
		c := Request{Path: "out/top", FollowBacking: true, Format: Qcow2}
		if backing == "nbd:base" {
			mustRefuse(t, c, `protocol "nbd"`)
			continue
		}
		imagetest.QEMU(t, "qemu-img", "compare", "out/top", "base")
		mustDownload(t, c, right)
	}
}
