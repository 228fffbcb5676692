package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

type publishCommand struct {
	Image string `arg:"" help:"A disk image, perhaps packed or in a tar or zip archive: a file, a URL (https, or http with --sha256), oci://REGISTRY/REPOSITORY:TAG, a block device, or - for standard input."`
	releaseFlags

	Format         publish.Format  `env:"SWARMBOOT_IMAGE_FORMAT" config:"table" placeholder:"FORMAT" help:"How the file holds its disk: raw, qcow2, vmdk, vhd, vhdx or vdi. A file of another format is refused, and so is one that is in doubt without this."`
	ForceRaw       bool            `help:"Publish a raw disk as it is, although its guest wrote the header of an image, an archive or a packed file on it."`
	Parent         string          `placeholder:"NAME" help:"The image whose boots predict this one's (default: the one that it shares most with)."`
	SHA256         *piece.Name     `name:"sha256" env:"SWARMBOOT_SHA256" placeholder:"HEX" help:"Refuse the input file unless it has this checksum."`
	SHA512         *publish.SHA512 `name:"sha512" env:"SWARMBOOT_SHA512" placeholder:"HEX" help:"Like --sha256, for a SHA-512."`
	Size           *config.Size    `placeholder:"SIZE" help:"Refuse a disk of any other size. A pipe needs this or --sha256, unless its content states its length."`
	FollowBacking  bool            `help:"Read the backing files and extents that an image names."`
	AllowTruncated bool            `help:"Accept a disk that is shorter than its partition table or file system says."`
	Warm           bool            `help:"With --to: have every host fetch its share meanwhile, and return when every rack holds the image."`
}

func (c *publishCommand) Run(e *env) error {
	audience := originapi.Followers
	if c.Warm {
		audience = originapi.Everyone
	}
	if c.Warm && len(c.To) == 0 {
		return wrongValue{errors.New("only origins can warm hosts: use --to, or run `swarmboot warm --farm` afterwards")}
	}
	if c.SHA256 != nil && c.SHA512 != nil {
		return wrongValue{errors.New("give --sha256 or --sha512, not both")}
	}
	var size int64
	if c.Size != nil {
		size = int64(*c.Size)
		if size == 0 {
			return errors.New("--size is 0, and no disk is empty")
		}
	}
	return c.publish(e, publish.Config{
		Path: c.Image, Format: c.Format, Parent: c.Parent, SHA256: c.SHA256, SHA512: c.SHA512, Size: size,
		FollowBacking: c.FollowBacking, AllowTruncated: c.AllowTruncated, ForceRaw: c.ForceRaw,
		Remark: func(line string) { e.remark("%s", line) },
	}, audience)
}

// hideLinks takes the secrets out of any link that the parser's error quotes.
func hideLinks(err error, args []string) error {
	for _, arg := range args {
		link := arg
		if _, rest, found := strings.Cut(arg, "://"); found {
			link = rest
		}
		if err != nil && publish.MayBeLink(arg) && strings.Contains(err.Error(), link) {
			err = errors.New(strings.ReplaceAll(err.Error(), link, publish.WithoutSecrets(link)))
		}
	}
	return err
}

// releaseFlags say what a new image is called, and where it goes.
type releaseFlags struct {
	Name    string   `required:"" help:"The name that guests attach by. It can never stand for other bytes."`
	Store   string   `xor:"where" placeholder:"DIR" help:"Publish into this store's folder."`
	Origins []string `placeholder:"HOST:PORT" help:"The farm's origins, to publish to. With --store: refuse a name that they have for other bytes, if they answer; none asks nobody."`

	To  []string `xor:"where" placeholder:"HOST:PORT" help:"Publish to these origins (default: --origins). It succeeds only if all hold the image."`
	Key string   `default:"/etc/swarmboot/swarm.key" placeholder:"FILE" help:"With --to, a publisher's, a contributor's or the farm's key; with --store, any (default: ${default})."`
	Tag string   `help:"With --to: then point this tag at the image, unless it has been moved since an earlier try."`
	quorumFlag

	Codec string `enum:"zstd,zstd-small,lz4" default:"zstd" help:"How new pieces are compressed: ${enum}. zstd-small sends the fewest bytes, and lz4 costs hosts the least CPU."`
}

// remarkAfter is longer than the wait for an origin that --min-origins does without.
const remarkAfter = 5 * time.Second

var codecs = map[string]piece.Codec{"zstd": piece.Libzstd, "zstd-small": piece.ZstdSmall, "lz4": piece.LZ4}

// Validate is called by the parser, once the stronger source has chosen between --store and --to.
func (c *releaseFlags) Validate() error {
	if c.Store != "" && len(c.To) > 0 {
		return errors.New("give --store or --to, not both; in the config file, put the one that is meant under [publish] or [commit]")
	}
	if c.Store == "" && len(c.To) == 0 {
		c.To = c.Origins
	}
	if c.Store == "" && len(c.To) == 0 {
		return errors.New("say where to, with --origins, --to or --store")
	}
	if c.Tag != "" && len(c.To) == 0 {
		return errors.New("only origins keep tags: use --to, or run `swarmboot tag` afterwards")
	}
	if c.Tag == c.Name && c.Tag != "" {
		return errors.New("--tag must differ from --name")
	}
	return nil
}

// publish sends the input that config describes, and prints the outcome.
func (c *releaseFlags) publish(e *env, config publish.Config, audience originapi.Audience) error {
	least, err := c.least()
	if err != nil {
		return err
	}
	config.Name, config.Codec = c.Name, codecs[c.Codec]
	var upload *originapi.Upload
	var client *originapi.Client
	if len(c.To) == 0 {
		names, release := c.knownNames(e.ctx)
		defer release()
		config.To = func(ctx context.Context) (publish.Destination, error) {
			return publish.ToFarmStore(ctx, vfs.OS, c.Store, names)
		}
	} else {
		client, err = c.connect()
		if err != nil {
			return err
		}
		defer client.Close()
		config.To = func(ctx context.Context) (_ publish.Destination, err error) {
			remark := time.AfterFunc(remarkAfter, func() { e.log.Warn("waiting for the origins, which may be busy with a gc or with other publishes") })
			defer remark.Stop()
			upload, err = client.UploadFor(ctx, least, audience)
			if err == nil && c.Tag != "" {
				if err := upload.PlanTag(ctx, c.Tag); err != nil {
					upload.Close()
					return nil, err
				}
			}
			return upload, err
		}
	}
	var progress publish.Progress
	show, finish := progressBar(c.Name)
	config.Progress = func(p publish.Progress) { progress = p; show(p.Done, p.Total) }
	record, err := publish.Run(e.ctx, config)
	finish()
	if err != nil && e.ctx.Err() != nil && !errors.Is(err, originapi.ErrMayBeShared) {
		return retry.Later(fmt.Errorf("interrupted; the same command finishes publishing %s", c.Name))
	} else if err != nil {
		return err
	}
	size := func(n int64) string { return humanize.Bytes(uint64(n)) }
	cost := fmt.Sprintf("%s was already stored, and the rest took %s", size(progress.Known), size(progress.Added))
	data := "data"
	if config.Patch != nil {
		data = "changed data"
	}
	var sent *int64
	var held, origins int
	if upload != nil {
		sent = new(upload.Sent())
		held, origins = upload.Copies()
		cost += fmt.Sprintf("; %s went to the origins in all; it is %s", size(*sent), copies(held, origins))
	}
	var warming *originapi.Warming
	if audience == originapi.Everyone { // before the tag moves, since that starts jobs
		result, err := orderWarming(e, client, record, true)
		if err != nil {
			return fmt.Errorf("%s is published, but warming it failed: %w", record.Name, err)
		}
		warming = &result
		cost += "\n" + describeWarming(result)
	}
	if c.Tag != "" {
		moved, err := upload.MoveTag(e.ctx, record)
		if err != nil {
			return fmt.Errorf("%s is published, but tagging it failed: %w", record.Name, err)
		}
		cost += "\n" + describeMove(moved)
		if moved.Stayed {
			c.Tag = ""
		}
	}
	err = e.print(struct {
		store.Record
		publish.Progress
		Sent    *int64             `json:"sent,omitempty"`
		Copies  int                `json:"copies,omitempty"`
		Origins int                `json:"origins,omitempty"`
		Tag     string             `json:"tag,omitempty"`
		Warming *originapi.Warming `json:"warming,omitempty"`
	}{record, progress, sent, held, origins, c.Tag, warming}, func(w io.Writer) {
		e.remark("%s: a disk of %s with %s of %s; %s", record.Name, size(record.Size), size(progress.Data), data, cost)
		fmt.Fprintln(w, record.Digest)
	})
	if err != nil && config.Patch != nil { // a failure would say that the guest's writes are still private
		e.log.Error("the commit has succeeded, but its result could not be printed", "digest", record.Digest, "err", err)
		return nil
	}
	if err == nil && warming != nil {
		err = judgeWarming(*warming)
	}
	if err != nil {
		return fmt.Errorf("%s is published, but %w", record.Name, err)
	}
	return nil
}

// knownNames is what the store and any origins know. A new farm's first store has no origin to ask, and perhaps no key.
func (c *releaseFlags) knownNames(ctx context.Context) (_ publish.Catalogue, release func()) {
	saved := catalog.Saved{FS: vfs.OS, Dir: c.Store}
	client, err := farmFlags{c.Origins, c.Key}.connect("")
	if err != nil {
		return saved, func() {}
	}
	return client.AskBeside(ctx, saved, c.Name), client.Close
}

// connect refuses at once what the origins would refuse a contributor's key only after the upload.
func (c *releaseFlags) connect() (*originapi.Client, error) {
	ring, err := keys.Load(c.Key)
	if err != nil {
		return nil, err
	}
	if key := ring.Info(); key.Role == keys.Contributor && c.Tag == "" {
		if err := key.MayAdd(c.Name); err != nil {
			return nil, err
		}
		return originapi.NewClient(c.To, ring, keys.Contributor)
	}
	return originapi.NewClient(c.To, ring, keys.Publisher)
}

// progressBar counts bytes on standard error, if that is a terminal. A negative total is unknown.
func progressBar(label string) (show func(done, total int64), finish func()) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func(int64, int64) {}, func() {}
	}
	display := mpb.New(mpb.WithOutput(os.Stderr))
	bar := display.AddBar(0, mpb.PrependDecorators(decor.Name(label, decor.WCSyncSpaceR)), mpb.AppendDecorators(
		decor.Current(decor.SizeB1000(0), "% .1f"), decor.AverageSpeed(decor.SizeB1000(0), ", % .0f")))
	show = func(done, total int64) {
		bar.SetTotal(max(done, total), false)
		bar.SetCurrent(done)
	}
	return show, func() {
		bar.Abort(true)
		display.Wait()
	}
}
