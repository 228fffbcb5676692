package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strings"

	"oras.land/oras-go/v2/registry"

	"swarmboot/internal/image/source/remote"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/lazy"
)

var (
	isURL = lazy.Matcher(`^[A-Za-z][A-Za-z0-9+-]*://`)
	// secrets matches a query, whose "?" may have been mangled, and a user's name and password.
	secrets = lazy.Regexp(`(?is)(\?|%3F|[&;#]).*|[^/]*:[^/]*@`)
	// login matches the start of an address that lacks its scheme, up to the end of a password that may hold anything.
	login = lazy.Regexp(`(?s)^[^/]*:[^/].*@`)
	// strayLogin matches the same after a scheme that is not at the start, or that is mistyped.
	strayLogin = lazy.Regexp(`(?s)(:/|//).*@`)
)

// WithoutSecrets is an address as a message may show it.
func WithoutSecrets(address string) string {
	if _, err := bucket.Parse(address); err == nil { // A key is any text, but may have been pasted with a signed link's query.
		address, _, _ = strings.Cut(address, "?")
		return address
	} else if !isURL(address) {
		address = strayLogin().ReplaceAllString(address, "://")
	}
	return secrets().ReplaceAllString(login().ReplaceAllString(address, ""), "")
}

// MayBeLink reports whether text looks like an address, perhaps a mistyped one.
func MayBeLink(text string) bool {
	return strings.Contains(text, ":/") || strings.Contains(text, "?") || strings.Contains(text, "@") && WithoutSecrets(text) != text
}

// openAddress opens a source that is named by a URL.
func (in *Input) openAddress(ctx context.Context) (*layer, error) {
	scheme, rest, _ := strings.Cut(in.config.Path, "://")
	var advice string
	switch strings.ToLower(scheme) {
	case "https", "http":
		return in.openDownload(ctx)
	case "s3":
		return in.openObject(ctx)
	case "oci":
		return in.openRegistry(ctx, rest)
	case "docker", "oras", "registry":
		advice = "for a disk in a container registry, write oci:// instead"
	case "s3a", "s3n":
		advice = "write s3:// instead"
	case "gs", "az", "abfs", "abfss", "wasbs", "swift":
		advice = "give the object's https address, or a signed one"
	case "file":
		advice = "give the file's path"
	default:
		advice = "it reads https://, http://, s3:// and oci://, so copy the image to a file, or pipe it into `swarmboot publish -`"
	}
	return nil, fmt.Errorf("publish does not support %.20s:// addresses: %s", scheme, advice)
}

// compressions are the values of Content-Encoding that mean packed bytes. Object stores send others, such as
// aws-chunked, with a file that is as it was stored.
var compressions = lazy.Regexp(`zip|deflate|compress|zstd|xz|\b(br|dcb|dcz)\b`)

func (in *Input) openDownload(ctx context.Context) (*layer, error) {
	address, err := url.Parse(in.config.Path)
	if err != nil || address.Host == "" {
		return nil, errors.New("the image's address is not a valid URL")
	}
	in.Name = WithoutSecrets((&url.URL{Scheme: address.Scheme, Host: address.Host, Path: address.Path}).String())
	return in.openResource(ctx, remote.NewResource(address, in.config.checksum() != nil, in.tellOfDownload()), address.Path)
}

func (in *Input) openObject(ctx context.Context) (*layer, error) {
	object, err := bucket.Parse(in.config.Path)
	if err != nil {
		return nil, err
	}
	in.Name = WithoutSecrets(object.String())
	if object.Key == "" || strings.HasSuffix(object.Key, "/") {
		return nil, fmt.Errorf("%s is not an object: give s3://BUCKET/KEY with the image's whole key", in.Name)
	}
	from, err := remote.NewObject(object, in.config.checksum() != nil, in.tellOfDownload())
	if err != nil {
		return nil, err
	}
	return in.openResource(ctx, from, object.Key)
}

func (in *Input) openResource(ctx context.Context, from *remote.Resource, fileName string) (*layer, error) {
	sum := in.config.checksum()
	in.files = append(in.files, from)
	l := &layer{name: in.Name, fileName: fileName, stream: in.provenDownload(ctx, from, sum)}
	if err := in.look(ctx, l); err != nil {
		return nil, err
	}
	for encoding := range strings.FieldsSeq(strings.ReplaceAll(from.Encoding(), ",", " ")) {
		if sum == nil || compressions().MatchString(encoding) {
			l.encodings = append(l.encodings, strings.TrimPrefix(encoding, "x-"))
		}
	}
	return l, nil
}

func (in *Input) tellOfDownload() func(string) {
	return func(line string) { in.tell(in.Name + ": " + line) }
}

// hideMistypedURL mends the failure to open a path that was meant as an address.
func hideMistypedURL(err error) error {
	failure, ok := errors.AsType[*fs.PathError](err)
	if !ok || !MayBeLink(failure.Path) {
		return err
	}
	return fmt.Errorf("open %s: %w; an address must start with https://, with no quote or space before it", WithoutSecrets(failure.Path), failure.Err)
}

func (in *Input) openRegistry(ctx context.Context, address string) (*layer, error) {
	ref, err := registry.ParseReference(address)
	if err != nil { // which may quote a password
		return nil, errors.New("a container disk's address is oci://REGISTRY/REPOSITORY:TAG or oci://REGISTRY/REPOSITORY@sha256:HEX, " +
			"with the repository in lower case. Credentials come from `docker login`")
	}
	in.Name = "oci://" + ref.String()
	from := remote.NewRepository(ref, in.tellOfDownload())
	in.files = append(in.files, from)
	image, err := from.Find(ctx, ref.ReferenceOrDefault())
	var l *layer
	if err == nil && image.IsArtifact() {
		l, err = in.openArtifact(ctx, from, image)
	} else if err == nil {
		l, err = in.openContainerDisk(ctx, from, image)
	}
	if err != nil {
		return nil, in.readError(err)
	}
	l.stream = in.pin(ctx, l.stream, in.config.checksum())
	return l, nil
}
