package publish

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"regexp"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
)

var isURL = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+]*://`).MatchString

// openURL publishes a raw image as it arrives. A qcow2 image is not in the disk's order, so it is saved first.
func (in *input) openURL(ctx context.Context, c Config) error {
	address, err := url.Parse(c.Path)
	if err != nil || address.Host == "" {
		return errors.New("the image's address is not a valid URL")
	}
	in.name, in.remote = (&url.URL{Scheme: address.Scheme, Host: address.Host, Path: address.Path}).String(), true
	d := &download{network: internet, ctx: ctx, address: address, summed: c.SHA256 != (piece.Name{}), soFar: xxh3.New()}
	if err := d.checkScheme(address); err != nil {
		return err
	}
	source := bufio.NewReader(d)
	magic, err := source.Peek(len(qcow2Magic))
	if err != nil && err != io.EOF { //nolint:errorlint // only the bare value means a clean end
		return fmt.Errorf("reading %s: %w", in.name, err)
	}
	if c.Format == Raw || c.Format == "" && !isQcow2(magic) {
		c.Stream = source
		return in.openStream(ctx, c, source)
	}
	file, err := os.CreateTemp("", "swarmboot-*")
	if err == nil {
		in.files = append(in.files, file)
		err = os.Remove(file.Name())
	}
	var size int64
	if err == nil {
		size, err = io.Copy(file, source)
	}
	if err != nil {
		return fmt.Errorf("saving %s in %s, which TMPDIR chooses: %w", in.name, os.TempDir(), err)
	}
	return in.useFile(ctx, &rawFile{file: file, name: in.name, size: size}, c)
}
