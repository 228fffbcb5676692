package source

import (
	"bytes"
	"crypto"
	_ "crypto/sha1" //nolint:gosec // Manifests use it, and it only has to show damage.
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"hash"
	"io"
	"path"
	"slices"
	"strings"

	"swarmboot/internal/image/source/remote"
	"swarmboot/internal/platform/lazy"
)

var (
	manifestLine       = lazy.Regexp(`(?i)^(SHA1|SHA256|SHA512) *\((.+)\) *= *((?:[0-9a-fA-F]{2})+)$`)
	xmlDeclaration     = lazy.Regexp(`<\?xml[^>]*>`)
	manifestAlgorithms = map[string]crypto.Hash{"SHA1": crypto.SHA1, "SHA256": crypto.SHA256, "SHA512": crypto.SHA512}
)

// An appliance is what an archive, such as an OVA or a box, says of its own files: a description (.ovf) lists them, and a
// manifest (.mf) has their checksums. Either may come before or after the disk. All names are those of memberPath.
type appliance struct {
	growth *growth
	likely bool // Something shows that the archive is an appliance, so a manifest may yet come.

	listed []string
	sums   map[string]*checksum
	hashes map[string]map[crypto.Hash]hash.Hash // of every file so far
}

func newAppliance(g *growth, fileName string) *appliance {
	return &appliance{growth: g, likely: extensionOf(fileName) == ".ova", sums: map[string]*checksum{}, hashes: map[string]map[crypto.Hash]hash.Hash{}}
}

// watch returns the same files, and learns from them as they pass.
func (a *appliance) watch(next archiveReader) archiveReader {
	var hashed io.Reader
	return func() (archivedFile, error) {
		if hashed != nil {
			if _, err := io.Copy(io.Discard, a.growth.bound(hashed)); err != nil {
				return archivedFile{}, err
			}
			hashed = nil
		}
		file, err := next()
		if err != nil {
			return file, err
		}
		name, extension := memberPath(file.name), extensionOf(file.name)
		a.likely = a.likely || extension == ".ovf" || extension == ".vmdk"
		a.hashes[name] = map[crypto.Hash]hash.Hash{}
		for _, algorithm := range manifestAlgorithms {
			if sum := a.sums[name]; sum != nil && sum.algorithm == algorithm || len(a.sums) == 0 && (a.likely || file.size <= smallCompanion) {
				a.hashes[name][algorithm] = algorithm.New()
				file.content = io.TeeReader(file.content, a.hashes[name][algorithm])
				hashed = file.content
			}
		}
		learn := map[string]func(string, []byte) error{".mf": a.readManifest, ".ovf": a.readDescription}[extension]
		if learn == nil || isAttributes(name) {
			return file, nil
		}
		text, err := io.ReadAll(io.LimitReader(file.content, remote.MaxManifestBytes))
		if err != nil {
			return file, err
		}
		file.content = io.MultiReader(bytes.NewReader(text), file.content)
		return file, learn(name, narrow(text))
	}
}

func (a *appliance) readManifest(name string, text []byte) error {
	for line := range strings.Lines(string(text)) {
		line = strings.Trim(line, " \t\r\n\x00")
		if rest, found := strings.CutPrefix(line, "SHA2-"); found { // as OpenSSL 3 writes it
			line = "SHA" + rest
		}
		if fields := manifestLine().FindStringSubmatch(line); fields != nil {
			file := memberPath(path.Dir(name), fields[2])
			want, _ := hex.DecodeString(fields[3]) // The pattern allows nothing else.
			a.sums[file], a.listed = &checksum{manifestAlgorithms[strings.ToUpper(fields[1])], want}, append(a.listed, file)
		} else if line != "" && a.likely {
			return fmt.Errorf("its manifest %s has the line %.40q, which is damaged or no checksum that is known here", printable(name), line)
		}
	}
	return nil
}

func (a *appliance) readDescription(name string, text []byte) error {
	var description struct {
		Files []struct {
			Name      string `xml:"href,attr"`
			ChunkSize string `xml:"chunkSize,attr"`
		} `xml:"References>File"`
		Disks []struct {
			Parent string `xml:"parentRef,attr"`
		} `xml:"DiskSection>Disk"`
	}
	// The decoder gives up at any other encoding than UTF-8. Bytes of another become "%", so that such names are not looked for.
	decoder := xml.NewDecoder(bytes.NewReader(bytes.ToValidUTF8(xmlDeclaration().ReplaceAll(text, nil), []byte("%"))))
	decoder.Strict = false
	_ = decoder.Decode(&description) // These parts come first, and the disk does not depend on the rest.
	for _, file := range description.Files {
		switch {
		case file.ChunkSize != "":
			return fmt.Errorf("it is an appliance that keeps %s in chunks: unpack it, and join them in order", printable(file.Name))
		case strings.Contains(file.Name, "://"):
			return fmt.Errorf("it is an appliance that keeps %s elsewhere, which may be its disk: %s", printable(WithoutSecrets(file.Name)), unpack)
		case !strings.Contains(file.Name, "%"): // Programs differ on whether the file's own name has such escapes.
			a.listed = append(a.listed, memberPath(path.Dir(name), file.Name))
		}
	}
	for _, disk := range description.Disks {
		if disk.Parent != "" {
			return fmt.Errorf("it is an appliance with a disk that holds only changes to a parent; %s", exportRaw)
		}
	}
	return nil
}

// check is called after the last file. It fails if one is missing or damaged.
func (a *appliance) check() error {
	for _, name := range a.listed {
		hashes, sum := a.hashes[name], a.sums[name]
		switch {
		case hashes == nil && slices.Contains([]string{".ovf", ".nvram"}, extensionOf(name)): // Makers of boxes rename or drop these.
		case hashes == nil:
			return fmt.Errorf("it lists the file %s but lacks it, so it is truncated or incomplete; %s", printable(name), downloadAgain)
		case sum == nil, extensionOf(name) == ".mf": // A manifest cannot have its own checksum.
		case hashes[sum.algorithm] != nil:
			if err := sum.check(printable(name), hashes[sum.algorithm]); err != nil {
				return fmt.Errorf("it is damaged, since %w as its manifest says; %s", err, downloadAgain)
			}
		case !a.growth.vouchedFor:
			return fmt.Errorf("its manifest comes too late to check %s; end the archive's name in .ova, or give --sha256", printable(name))
		}
	}
	return nil
}
