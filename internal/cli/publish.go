package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/source"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/snapshot"
	"swarmboot/internal/upload"
)

type publishCommand struct {
	Image   string     `arg:"" help:"A disk image, perhaps packed or in a tar or zip archive: a file, a URL (https, or http with a checksum), s3://BUCKET/KEY, oci://REGISTRY/REPOSITORY:TAG, a block device, or - for standard input."`
	Builder []verbatim `arg:"" optional:"" help:"After --, a command that writes the image's file. A raw disk is sent while it grows, and any image gets its name only if the command exits with 0."`
	releaseFlags

	Part   []verbatim    `env:"-" config:"table" sep:"none" placeholder:"PART=FILE" help:"Add a file that belongs with the disk, such as a kernel or a guest's memory, under the same name and digest. It can be given 16 times."`
	Format source.Format `env:"SWARMBOOT_IMAGE_FORMAT" config:"table" placeholder:"FORMAT" help:"How the file holds its disk: raw, qcow2, vmdk, vhd, vhdx or vdi. A file of another format is refused, and so is one that is in doubt without this."`
	// ForceRaw accepts a disk whose first bytes look like a container's. It is off because such a file is nearly always a
	// container, and its name would stand for the wrong bytes for good. Give it only for a disk known to be raw. See
	// journal/judging-sources.md.
	ForceRaw bool           `help:"Publish a raw disk as it is, although its guest wrote the header of an image, an archive or a packed file on it."`
	Parent   string         `placeholder:"NAME" help:"The image whose boots predict this one's (default: the one that it shares most with)."`
	SHA256   *piece.Name    `name:"sha256" env:"SWARMBOOT_SHA256" placeholder:"HEX" help:"Refuse the input file unless it has this checksum."`
	SHA512   *source.SHA512 `name:"sha512" env:"SWARMBOOT_SHA512" placeholder:"HEX" help:"Like --sha256, for a SHA-512."`
	Size     *config.Size   `placeholder:"SIZE" help:"Refuse a disk of any other size. A pipe needs this or a checksum, unless its content states its length."`
	// FollowBacking publishes an overlay without flattening it first. It is off because an image can name any local file as its
	// backing file, and so have that published. Turn it on for images of your own build. See journal/reading-images.md.
	FollowBacking bool `xor:"backing" help:"Read the backing files and extents that an image names."`
	// Base publishes an overlay on a machine that lacks its backing file. It is off because the overlay must then name
	// that file by the image's digest. Set it where the pipeline does so. See journal/reading-the-change.md.
	Base string `env:"-" config:"table" xor:"backing" placeholder:"NAME" help:"The published image that a qcow2 overlay was made on. It takes the place of the backing file, which must be at hand or be named by the image's digest."`
	// AllowTruncated accepts a disk that was cut short on purpose. It is off because a short disk is usually a copy that broke off.
	// Give it only for an image whose missing end is known to be unused. See journal/reading-images.md.
	AllowTruncated bool `help:"Accept a disk that is shorter than its partition table or file system says."`
	// AllowLargeSectors accepts a disk that is partitioned for sectors of 4 KiB. It is off because a guest with the usual 512 bytes finds
	// no partitions, and the name is then spent. Give it if the hypervisor presents such sectors. See journal/judging-sources.md.
	AllowLargeSectors bool `help:"Accept a disk that is partitioned for sectors of 4 KiB. Its guests' hypervisor must be set to give them those."`
	// Early takes the upload out of the wait, which halved a first image's whole wait on slow links. It is off because guests then
	// depend on this command, and the image becomes safe later. Turn it on where the upload takes longer than the compressing, and
	// jobs can be retried. See journal/early-publish.md.
	Early bool `help:"With --to: let guests boot as soon as the digest is known. Until the upload ends, their reads depend on this command. TMPDIR needs room for the new pieces."`
	// Warm spares the first guests all fetching from the origins. It is off because it takes cache on every host, and the command
	// waits for the slowest rack. Turn it on for a new line of images that the whole farm will boot. See journal/filling-hosts.md.
	Warm bool `help:"With --to: have every host fetch its share meanwhile, and move the tags and return only when every rack holds the image."`
}

var errWarmNeedsOrigins error = wrongValue{errors.New("only origins can warm hosts: use --to, or run `swarmboot warm --farm` afterwards")}

func (c *publishCommand) Run(e *env) error {
	audience := originapi.Followers
	if c.Warm {
		audience = originapi.Everyone
	}
	if c.Warm && len(c.To) == 0 {
		return errWarmNeedsOrigins
	}
	if c.SHA256 != nil && c.SHA512 != nil {
		return wrongValue{errors.New("give --sha256 or --sha512, not both")}
	}
	parts, err := c.parts()
	if err != nil {
		return wrongValue{fmt.Errorf("--part: %w", err)}
	}
	var size int64
	if c.Size != nil {
		size = int64(*c.Size)
		if size == 0 {
			return errors.New("--size is 0, and no disk is empty")
		}
	}
	input, options := publish.Config{
		Options: source.Options{
			Path: c.Image, Format: c.Format, SHA256: c.SHA256, SHA512: c.SHA512, Size: size,
			FollowBacking: c.FollowBacking, AllowTruncated: c.AllowTruncated, AllowLargeSectors: c.AllowLargeSectors, ForceRaw: c.ForceRaw,
			Remark: func(line string) { e.remark("%s", line) },
		},
		Parts: parts, Parent: c.Parent, Base: c.Base, Notes: notesFolder(),
	}, upload.Options{Audience: audience, Early: c.Early}
	if len(c.Builder) == 0 {
		return c.publish(e, input, options)
	}
	b, err := newBuilder(e, c.Builder, input)
	if err != nil {
		return err
	}
	input.Build = b.run
	return b.advise(c.publish(e, input, options))
}

func (c *publishCommand) parts() (parts []publish.PartFile, _ error) {
	for _, text := range c.Part {
		name, path, _ := strings.Cut(string(text), "=")
		if path == "" || path == "-" {
			return nil, fmt.Errorf("%.80q names no file: write PART=FILE", source.WithoutSecrets(string(text)))
		} else if name == snapshot.DescriptionPart {
			return nil, fmt.Errorf("only `swarmboot snapshot` makes the part %s, since nothing here shows that the memory belongs with this disk", name)
		}
		parts = append(parts, publish.PartFile{Name: name, Path: path})
	}
	return parts, publish.CheckParts(parts)
}

// notesFolder is where this user's publishes remember their files, or "" for a user without a home.
func notesFolder() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "swarmboot", "published")
}

// hideLinks takes the secrets out of any link that the parser's error quotes.
func hideLinks(err error, args []string) error {
	for _, arg := range args {
		link := arg
		if _, rest, found := strings.Cut(arg, "://"); found {
			link = rest
		}
		if err != nil && source.MayBeLink(arg) && source.WithoutSecrets(arg) != arg && strings.Contains(err.Error(), link) {
			err = errors.New(strings.ReplaceAll(err.Error(), link, source.WithoutSecrets(link)))
		}
	}
	return err
}

// progressBar counts bytes on standard error, if that is a terminal. A negative total is unknown.
func progressBar(label string) (show func(done, total int64), finish func()) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func(int64, int64) {}, func() {}
	}
	var display *mpb.Progress
	var bar *mpb.Bar
	// It appears with the first count, since a builder has the terminal until then.
	start := sync.OnceFunc(func() {
		display = mpb.New(mpb.WithOutput(os.Stderr))
		bar = display.AddBar(0, mpb.PrependDecorators(decor.Name(label, decor.WCSyncSpaceR)), mpb.AppendDecorators(
			decor.Current(decor.SizeB1000(0), "% .1f"), decor.AverageSpeed(decor.SizeB1000(0), ", % .0f")))
	})
	show = func(done, total int64) {
		start()
		bar.SetTotal(max(done, total), false)
		bar.SetCurrent(done)
	}
	return show, func() {
		start()
		bar.Abort(true)
		display.Wait()
	}
}
