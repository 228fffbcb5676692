package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/goruntime"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/upload"
)

// releaseFlags say what a new image is called, and where it goes.
type releaseFlags struct {
	Name    string   `required:"" help:"The name that guests attach by. It can never stand for other bytes."`
	Label   []string `config:"table" sep:"none" placeholder:"KEY=VALUE" help:"Label the image, for good. It can be given 32 times, with up to 1024 bytes in a value and 4096 in all."`
	Store   string   `xor:"where" placeholder:"DIR" help:"Publish into this store's folder."`
	Origins []string `placeholder:"HOST:PORT" help:"The farm's origins, to publish to. With --store, several mean that the store's origin must be running; give none for the first store of a new farm."`

	To  []string `xor:"where" placeholder:"HOST:PORT" help:"Publish to these origins (default: --origins). It succeeds only if all hold the image."`
	Key string   `default:"/etc/swarmboot/swarm.key" placeholder:"FILE" help:"With --to, a publisher's, a contributor's or the farm's key (default: ${default})."`
	Tag []string `help:"With --to: point this tag at the image once it is safe, unless you or a newer image have moved the tag since it was bootable. It can be given several times."`
	quorumFlag

	// The codec lz4 saves hosts most of the decoding, for 22 to 32% more bytes, and zstd-small saves a few bytes for a slower
	// publish. Neither is the default, because a large farm waits both for the origins' links and for the publish. Choose lz4 for a
	// small farm on fast links, and zstd-small where nobody waits for the publish. See journal/cpu.md and journal/publish-cost.md.
	Codec string `enum:"zstd,zstd-small,lz4" default:"zstd" help:"How new pieces are compressed: ${enum}. zstd-small sends the fewest bytes, and lz4 costs hosts the least CPU."`
}

// remarkAfter is longer than the wait for an origin that --min-origins does without.
const remarkAfter = 5 * time.Second

var codecs = map[string]piece.Codec{"zstd": piece.Libzstd, "zstd-small": piece.ZstdSmall, "lz4": piece.LZ4}

// Validate is called by the parser, once the stronger source has chosen between --store and --to.
func (c *releaseFlags) Validate(line *kong.Context) error {
	if c.Store != "" && len(c.To) > 0 {
		return errors.New("give --store or --to, not both; in the config file, put the one that is meant under [publish] or [commit]")
	}
	if c.Store == "" && len(c.To) == 0 {
		c.To = c.Origins
	}
	if c.Store == "" && len(c.To) == 0 {
		return errors.New("say where to, with --origins, --to or --store")
	}
	if len(c.Tag) > 0 && len(c.To) == 0 {
		return errors.New("only origins keep tags: use --to, or run `swarmboot tag` afterwards")
	}
	if slices.Contains(c.Tag, c.Name) {
		return errors.New("--tag must differ from --name")
	}
	if _, err := parseLabels(c.Label); err != nil {
		return err
	}
	if c.Store != "" {
		return config.RefuseTyped(line, "is for origins, and not for --store", "min-origins", "early")
	}
	return nil
}

// released is the result of publish and commit.
type released struct {
	store.Record
	publish.Progress
	Parts   []index.Part          `json:"parts,omitempty"`
	Sent    *int64                `json:"sent,omitempty"`
	Copies  int                   `json:"copies,omitempty"`
	Origins int                   `json:"origins,omitempty"`
	Tag     string                `json:"tag,omitempty"`  // the first of Tags
	Tags    []string              `json:"tags,omitempty"` // those given that point at it now
	Warming *originclient.Warming `json:"warming,omitempty"`
	// Proposed means that the image is in the store, and that its origin has yet to put the name in the log.
	Proposed bool `json:"proposed,omitempty"`

	remarks string // for a person, after the sizes
}

// publish sends the input that config describes, and prints the outcome. Once the name is bound, it exits 0 or 75, and never 1.
func (c *releaseFlags) publish(e *env, config publish.Config, options upload.Options) (err error) {
	options.Least, err = c.least()
	if err != nil {
		return err
	}
	config.Labels, err = parseLabels(c.Label)
	if err != nil {
		return err
	}
	config.Name, config.Codec = c.Name, codecs[c.Codec]
	var result released
	if len(c.To) == 0 {
		err = c.intoStore(e, config, &result)
	} else {
		err = c.toOrigins(e, config, options, &result)
	}
	if err != nil {
		return err
	}
	if !hasLabels(result.Record, c.Label) {
		e.log.Warn("the name was published before, and keeps the labels that it got then", "name", result.Name, "labels", labelLines(result.Labels))
	}
	data := "data"
	if config.Patch != nil {
		data = "changed data"
	}
	err = e.print(result, func(w io.Writer) {
		e.remark("%s: a disk of %s%s with %s of %s; %s was already stored, and the rest took %s%s",
			result.Name, inBytes(result.Size), andParts(result.Parts), inBytes(result.Data), data, inBytes(result.Known), inBytes(result.Added), result.remarks)
		fmt.Fprintln(w, result.Digest)
	})
	if err != nil && config.Patch != nil { // a failure would say that the guest's writes are still private
		e.log.Error("the commit has succeeded, but its result could not be printed", "digest", result.Digest, "err", err)
		return nil
	}
	if err == nil && result.Warming != nil {
		err = judgeWarming(*result.Warming)
	}
	if err != nil {
		return retry.Later(fmt.Errorf("%s is published, but %w", result.Name, err))
	}
	return nil
}

func inBytes(n int64) string { return humanize.Bytes(uint64(n)) }

// andParts follows the size of a disk.
func andParts(parts []index.Part) string {
	if len(parts) == 0 {
		return ""
	}
	return " and " + english.Plural(len(parts), "part", "")
}

func (c *releaseFlags) intoStore(e *env, config publish.Config, result *released) error {
	config.Publisher = localPublisher()
	folder := offline.Folder{FS: vfs.OS, Dir: c.Store, Origins: c.Origins}
	open := func(ctx context.Context) (publish.Destination, error) {
		return publish.ToFarmStore(ctx, vfs.OS, c.Store, folder)
	}
	err := c.run(e, config, result, open)
	if config.Repeatable() && errors.Is(err, store.ErrIncomplete) {
		e.log.Warn("the store lacks sound copies of some pieces, so the source is read again", "err", err)
		config.Notes, config.Build = "", nil
		err = c.run(e, config, result, open)
	}
	result.Proposed = err == nil && folder.Proposed(c.Name)
	if result.Proposed {
		result.remarks = "; the name is a proposal until the store's origin puts it in the log"
	}
	return err
}

func (c *releaseFlags) toOrigins(e *env, config publish.Config, options upload.Options, result *released) error {
	client, err := c.connect(options.Early || options.Audience == originapi.Everyone)
	if err != nil {
		return err
	}
	defer client.Close()
	tags, warms := slices.Compact(slices.Sorted(slices.Values(c.Tag))), options.Audience == originapi.Everyone
	options.Name, options.RereadLater, options.Recipes = c.Name, config.Repeatable(), config.Codec == piece.Libzstd
	if config.Patch == nil {
		var once sync.Once
		options.Bootable = func(r store.Record) { once.Do(func() { e.sayBootable(r) }) }
	}
	goruntime.SpareThreads()
	var u *upload.Upload
	open := func(ctx context.Context) (_ publish.Destination, err error) {
		remark := time.AfterFunc(remarkAfter, func() { e.log.Warn("waiting for the origins, which may be busy with a gc or with other publishes") })
		defer remark.Stop()
		u, err = upload.Start(ctx, client, options)
		if err != nil {
			return nil, err
		} else if err := u.CheckTags(ctx, tags); err != nil {
			u.Close()
			return nil, err
		}
		u.PlanTags(tags)
		return u, nil
	}
	built := false
	if build := config.Build; build != nil {
		config.Build = func(ctx context.Context) error {
			err := build(ctx)
			built = err == nil
			return err
		}
	}
	err = c.run(e, config, result, open)
	config.Build = nil
	// An upload that began during a build may have met trouble that is long over, such as an origin's restart.
	if built && retry.Worthwhile(err) && !isAny(err, store.ErrIncomplete, originapi.ErrUnknown) && e.ctx.Err() == nil {
		e.log.Warn("the upload that followed the build has failed, so the finished file is published anew", "err", err)
		err = c.run(e, config, result, open)
	}
	if options.RereadLater && errors.Is(err, store.ErrIncomplete) {
		e.log.Warn("the origins lack sound copies of some pieces, so the source is read again", "err", err)
		options.RereadLater, options.Early, config.Notes = false, false, ""
		err = upload.AfterRepeat(err, c.run(e, config, result, open))
	}
	if err != nil {
		return err
	}
	result.Sent = new(u.Sent())
	result.Copies, result.Origins = u.Copies()
	result.remarks = fmt.Sprintf("; %s went to the origins in all; it is %s", inBytes(*result.Sent), copies(result.Copies, result.Origins))
	if warms { // before the tags move, since that starts jobs
		warming, err := orderWarming(e, client, result.Record, true)
		if err != nil {
			return retry.Later(fmt.Errorf("%s is published, but not warmed: %w", result.Name, err))
		}
		result.Warming, result.remarks = &warming, result.remarks+"\n"+describeWarming(warming)
	}
	if warms && len(tags) > 0 {
		if !result.Warming.Succeeded() {
			result.remarks += "\nno tag moves until the hosts are warm, unless you move it with `swarmboot tag`"
			return nil
		}
		if _, err := u.Bind(e.ctx, result.Record); err != nil {
			return retry.Later(fmt.Errorf("%s is published, and its tags remain to be moved: %w", result.Name, err))
		}
	}
	for _, moved := range u.Tagged() {
		result.remarks += "\n" + describeMove(moved)
		if !moved.Stayed {
			result.Tags = append(result.Tags, moved.Tag)
			result.Tag = result.Tags[0]
		}
	}
	return nil
}

// sayBootable writes to standard error, so that standard output has only the result of a publish that has succeeded.
func (e *env) sayBootable(r store.Record) {
	switch {
	case e.stderr.json:
		e.log.Info("bootable", "event", "bootable", "name", r.Name, "digest", r.Digest)
	case e.json:
		_ = json.NewEncoder(e.stderr.queue).Encode(map[string]any{"event": "bootable", "name": r.Name, "digest": r.Digest}) // the queue never fails
	default:
		e.remark("bootable %s@%s", r.Name, r.Digest)
	}
}

// run cuts the input into a destination, and shows its progress.
func (c *releaseFlags) run(e *env, config publish.Config, result *released, open func(context.Context) (publish.Destination, error)) (err error) {
	show, finish := progressBar(c.Name)
	defer finish()
	config.Progress = func(p publish.Progress) { result.Progress = p; show(p.Done, p.Total) }
	config.OnParts = func(parts []index.Part) { result.Parts = parts }
	config.To = func(ctx context.Context) (publish.Destination, error) {
		to, err := open(ctx)
		return printable{to}, err
	}
	result.Record, err = publish.Run(e.ctx, config)
	if err != nil && e.ctx.Err() != nil && !errors.Is(err, originapi.ErrUnknown) {
		return retry.Later(fmt.Errorf("interrupted; the same command finishes publishing %s", c.Name))
	}
	return err
}

// printable binds no name while the result could not be printed. A command that is killed while it waits has then made no change.
type printable struct{ publish.Destination }

func (p printable) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	if err := awaitOutput(ctx); err != nil {
		return r, err
	}
	return p.Destination.Finish(ctx, r)
}

// connect refuses at once what the origins would refuse a key with a prefix only after the upload.
func (c *releaseFlags) connect(needsPublisher bool) (*originclient.Client, error) {
	ring, err := keys.Load(c.Key)
	if err != nil {
		return nil, err
	}
	key, role := ring.Info(), keys.Publisher
	if key.Role == keys.Contributor && len(c.Tag) == 0 && !needsPublisher {
		role = keys.Contributor
	}
	for _, word := range append([]string{c.Name}, c.Tag...) {
		if err := key.MayUse(word); err != nil && key.Role == role { // the wrong role is the plainer reason
			return nil, err
		}
	}
	client, err := originclient.NewClient(c.To, ring, role)
	if err == nil {
		client.Expect(c.Origins)
	}
	return client, err
}
