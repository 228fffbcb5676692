package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/registry"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"
	"oras.land/oras-go/v2/registry/remote/errcode"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/streams"
)

const (
	// MaxManifestBytes is the most that registries take.
	MaxManifestBytes = 4 << 20
	maxNestedIndexes = 4
)

var manifestTypes = strings.Join([]string{oci.MediaTypeImageManifest, oci.MediaTypeImageIndex,
	"application/vnd.docker.distribution.manifest.v2+json", "application/vnd.docker.distribution.manifest.list.v2+json"}, ", ")

var errNoToken = errors.New("the registry's token service sent no token")

var configTypes = []string{oci.MediaTypeImageConfig, "application/vnd.docker.container.image.v1+json"}

// A Repository is a part of a container registry. Its files are downloads like any other, made with Docker's credentials.
type Repository struct {
	*Resource // of its root
	name      registry.Reference
	login     *auth.Client
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

// NewRepository makes no request. tell gets lines for the user.
func NewRepository(ref registry.Reference, tell func(line string)) *Repository {
	root := NewResource(&url.URL{Scheme: "https", Host: ref.Host(), Path: "/v2/" + ref.Repository + "/"}, false, tell)
	return &Repository{root, ref, &auth.Client{Cache: auth.NewCache(), Credential: dockerCredential, Client: &http.Client{
		Transport: root,
		CheckRedirect: func(_ *http.Request, via []*http.Request) error {
			if strings.HasPrefix(via[0].URL.Path, root.address.Path) || len(via) > maxRedirects {
				return http.ErrUseLastResponse // a download follows its own, so only those of a token service are followed here
			}
			return nil
		},
	}}}
}

// dockerCredential is called only if a registry asks.
func dockerCredential(ctx context.Context, host string) (auth.Credential, error) {
	if cmp.Or(os.Getenv("DOCKER_CONFIG"), os.Getenv("HOME")) == "" {
		return auth.EmptyCredential, nil
	}
	store, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return auth.EmptyCredential, fmt.Errorf("reading Docker's credentials: %w", err)
	}
	var credential auth.Credential
	answered := make(chan error, 1)
	go func() {
		var err error
		credential, err = credentials.Credential(store)(ctx, host)
		answered <- err
	}()
	select {
	case err = <-answered:
	case <-ctx.Done(): // That kills a helper, but the library would wait for the helper's children too.
	}
	if ctx.Err() != nil {
		return auth.EmptyCredential, ctx.Err()
	}
	if err != nil && strings.Contains(err.Error(), "invalid config format") { // the rest of it quotes the password
		return credential, fmt.Errorf("the entry for %s in %s is damaged; run `docker login` again", host, store.ConfigPath())
	} else if err != nil {
		return credential, fmt.Errorf("asking the credential helper that %s names: %w", store.ConfigPath(), err)
	}
	return credential, nil
}

// send adds credentials to a request for the registry itself, and to no other.
func (r *Repository) send(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != r.address.Scheme || request.URL.Host != r.address.Host {
		return r.RoundTrip(request)
	}
	refused := func(status int) error {
		return fmt.Errorf("the registry answered %d %s; check the address, and that `docker login %s` was run as this user",
			status, http.StatusText(status), r.address.Host)
	}
	// A challenge need not name a scope, and a token service grants only what it is asked for.
	reply, err := r.login.Do(request.WithContext(auth.AppendRepositoryScope(request.Context(), r.name, auth.ActionPull)))
	token, tokenRefused := errors.AsType[*errcode.ErrorResponse](err)
	wrapper, wrapped := errors.AsType[*url.Error](err)
	switch {
	case err == nil && isRefusal(reply.StatusCode):
		reply.Body.Close()
		return nil, refused(reply.StatusCode)
	case errors.Is(err, auth.ErrBasicCredentialNotFound):
		return nil, refused(http.StatusUnauthorized)
	case tokenRefused && isRefusal(token.StatusCode):
		return nil, refused(token.StatusCode)
	case tokenRefused:
		return nil, statusError("the registry's token service", &http.Response{StatusCode: token.StatusCode})
	case wrapped && strings.Contains(err.Error(), "Location header"): // which it quotes
		return nil, errors.New("the registry redirects to an address that is not a valid URL")
	case wrapped:
		return nil, wrapper.Err
	case err != nil && strings.Contains(err.Error(), "failed to decode response"): // which quotes the token service's address
		if errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(net.Error)) {
			return nil, retry.Later(errors.New("the reply of the registry's token service broke off"))
		}
		return nil, errNoToken
	case err != nil && strings.HasPrefix(err.Error(), `GET "`): // the address may be a signed one, from a redirect
		return nil, cmp.Or(errors.Unwrap(err), errNoToken)
	}
	return reply, err
}

func isRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// Blob fails at its end unless it has its digest, so it may come from anywhere. Its stated size tells a break from its end.
func (r *Repository) Blob(ctx context.Context, blob oci.Descriptor) io.Reader {
	from := &Resource{network: r.network, address: r.address.JoinPath("blobs", blob.Digest.String()), plainHTTP: true, send: r.send}
	content := newDownload(ctx, from, true)
	if blob.Size > 0 {
		content.size, content.sized = blob.Size, true
	}
	return verified(content, blob.Digest, "a layer")
}

// A Manifest lists an image's layers, or else an image for each platform.
type Manifest struct {
	Config    oci.Descriptor   `json:"config"`
	Layers    []oci.Descriptor `json:"layers"`
	Manifests []oci.Descriptor `json:"manifests"`
	// ArtifactType is set if the layers are no container's, even if the configuration is like one's.
	ArtifactType string `json:"artifactType"`

	digest digest.Digest
}

// Find returns the manifest of the image that a tag or a digest stands for. A registry on loopback may do without https, as with Docker.
func (r *Repository) Find(ctx context.Context, reference string) (Manifest, error) {
	image, err := r.image(ctx, reference)
	if errors.Is(err, errNotTLS) && isLoopback(r.address.Hostname()) {
		r.address.Scheme, r.plainHTTP = "http", true
		return r.image(ctx, reference)
	}
	return image, err
}

// image reads a tag only once, and all else by digest, so that a tag that moves meanwhile cannot mix two images.
// Only an address with a digest may give another architecture's image.
func (r *Repository) image(ctx context.Context, reference string) (Manifest, error) {
	pinned := digest.Digest(reference).Validate() == nil
	for range maxNestedIndexes + 1 {
		m, err := r.manifest(ctx, reference)
		if err == nil && len(m.Manifests) == 0 && !pinned {
			err = r.requireNative(ctx, m)
		}
		if err != nil || len(m.Manifests) == 0 {
			return m, err
		}
		image, err := choosePlatform(m.Manifests, pinned)
		if err != nil {
			return m, err
		}
		reference = image.String()
	}
	return Manifest{}, fmt.Errorf("its indexes are nested more than %d deep", maxNestedIndexes)
}

func (r *Repository) manifest(ctx context.Context, reference string) (m Manifest, err error) {
	from := &Resource{network: r.network, address: r.address.JoinPath("manifests", reference), plainHTTP: r.plainHTTP}
	from.send = func(request *http.Request) (*http.Response, error) {
		// With no range, a second try must repeat the first one's bytes. And JSON that is cut short does not parse.
		request.Header.Del("Range")
		request.Header.Set("Accept", manifestTypes)
		return r.send(request)
	}
	var source io.Reader = newDownload(ctx, from, true)
	if name, err := digest.Parse(reference); err == nil {
		source = verified(source, name, "its manifest")
	}
	text, err := io.ReadAll(io.LimitReader(source, MaxManifestBytes))
	if err != nil {
		return m, err
	}
	m.digest = digest.FromBytes(text)
	if len(text) < MaxManifestBytes && errors.Is(json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF) {
		return m, retry.Later(errors.New("the server's answer broke off, and is not the manifest of a container image"))
	} else if len(text) == MaxManifestBytes || json.Unmarshal(text, &m) != nil || len(m.Layers)+len(m.Manifests) == 0 {
		return m, errors.New("the server's answer is not the manifest of a container image")
	}
	for _, part := range slices.Concat(m.Layers, m.Manifests) {
		if part.Digest.Validate() != nil {
			return m, fmt.Errorf("its manifest has the invalid digest %.80q", part.Digest)
		}
	}
	return m, nil
}

// requireNative fails if an image's configuration names another architecture. An artifact's names none.
func (r *Repository) requireNative(ctx context.Context, m Manifest) error {
	if !slices.Contains(configTypes, m.Config.MediaType) {
		return nil
	} else if m.Config.Digest.Validate() != nil {
		return fmt.Errorf("its manifest has the invalid digest %.80q", m.Config.Digest)
	}
	text, err := io.ReadAll(io.LimitReader(r.Blob(ctx, m.Config), MaxManifestBytes))
	if err != nil {
		return err
	}
	var platform oci.Platform
	if json.Unmarshal(text, &platform) != nil {
		return errors.New("its configuration is not that of a container image")
	} else if isForeign(platform) {
		return fmt.Errorf("its image is for %.40q, and this machine is %s; to publish it all the same, name it by its digest, @%s",
			platform.Architecture, runtime.GOARCH, m.digest)
	}
	return nil
}

func isForeign(platform oci.Platform) bool {
	return !slices.Contains([]string{"", "unknown", runtime.GOARCH}, architectureOf(platform))
}

// architectureOf gives Go's name, which the specification asks for, in place of the kernel's, which some tools write.
func architectureOf(platform oci.Platform) string {
	return cmp.Or(map[string]string{"x86_64": "amd64", "aarch64": "arm64"}[platform.Architecture], platform.Architecture)
}

// zstdCopy is the annotation with which Podman and Buildah mark an image that they have added to an index in a second compression.
const zstdCopy = "io.github.containers.compression.zstd"

// isBeside reports whether an index's entry says that it is something other than a container image, or a copy of one.
func isBeside(entry oci.Descriptor) bool {
	return entry.ArtifactType != "" && !slices.Contains(configTypes, entry.ArtifactType) || entry.Annotations[zstdCopy] == "true"
}

// withoutCompanions leaves out the statements about other images, and whatever is beside a plain image of its architecture, if it names one.
func withoutCompanions(listed []oci.Descriptor) []oci.Descriptor {
	architecture := func(entry oci.Descriptor) string { return architectureOf(*cmp.Or(entry.Platform, new(oci.Platform))) }
	listed = slices.DeleteFunc(slices.Clone(listed), func(entry oci.Descriptor) bool { return architecture(entry) == "unknown" })
	hasPlain := map[string]bool{}
	for _, entry := range listed {
		if !isBeside(entry) {
			hasPlain[architecture(entry)], hasPlain[""] = true, true
		}
	}
	return slices.DeleteFunc(listed, func(entry oci.Descriptor) bool { return isBeside(entry) && hasPlain[architecture(entry)] })
}

// choosePlatform takes the only image for this machine's architecture, as `docker pull` would.
// It takes a lone image too, if that names no architecture or the index was asked for by its digest.
func choosePlatform(listed []oci.Descriptor, pinned bool) (digest.Digest, error) {
	var all, native []digest.Digest
	var foreign bool
	var choices []string
	for _, image := range withoutCompanions(listed) {
		platform := cmp.Or(image.Platform, new(oci.Platform))
		all, foreign = append(all, image.Digest), foreign || isForeign(*platform)
		choice := fmt.Sprintf("@%s for %.40q", image.Digest, platform.OS+"/"+platform.Architecture+platform.Variant)
		if image.ArtifactType != "" {
			choice += fmt.Sprintf(" of type %.80q", image.ArtifactType)
		}
		choices = append(choices, choice)
		if architectureOf(*platform) == runtime.GOARCH {
			native = append(native, image.Digest)
		}
	}
	switch {
	case len(all) == 1 && (pinned || !foreign):
		return all[0], nil
	case len(native) == 1:
		return native[0], nil
	}
	return "", fmt.Errorf("it has %d images, and %d are for %s; choose one by its digest: %s",
		len(all), len(native), runtime.GOARCH, strings.Join(choices, ", "))
}

// IsArtifact reports whether a manifest's layers are plain files, as `oras push` stores them, and not the tar archives
// of a container's file system. That tool gives a file the type of a tar layer by default, but also a title.
func (m Manifest) IsArtifact() bool {
	isContainer := m.ArtifactType == "" && slices.Contains(configTypes, m.Config.MediaType)
	return slices.ContainsFunc(m.Layers, func(part oci.Descriptor) bool {
		isTarLayer := part.MediaType == "" || strings.Contains(part.MediaType, ".image.") && strings.Contains(part.MediaType, ".tar")
		return !isTarLayer || !isContainer && TitleOf(part) != ""
	})
}

// TitleOf returns the name of the file that a layer is, or "".
func TitleOf(part oci.Descriptor) string { return part.Annotations[oci.AnnotationTitle] }

// verified makes a source fail at its end unless it has a digest, which must be valid.
func verified(source io.Reader, want digest.Digest, what string) io.Reader {
	digester := want.Algorithm().Digester()
	return streams.ReaderFunc(func(p []byte) (int, error) {
		n, err := source.Read(p)
		digester.Hash().Write(p[:n])
		if err == io.EOF && digester.Digest() != want {
			return 0, fmt.Errorf("%s has the checksum %s, not %s", what, digester.Digest(), want)
		}
		return n, err
	})
}
