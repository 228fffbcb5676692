package source

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"swarmboot/internal/platform/lazy"
)

// How much of each end of a file tells what it is.
const (
	headBytes = 68 << 10
	tailBytes = 512
)

const sectorSize = 512

func has(data []byte, at int, magic string) bool {
	return at <= len(data) && bytes.HasPrefix(data[at:], []byte(magic))
}

// markup matches text that starts with a tag or has one of a page's own. http.DetectContentType knows only a few starts.
var markup = lazy.Regexp(`(?i)^\s*<[a-z!?]|<(!doctype html|html|head|body)[\s>]`)

var wideEncodings = []encoding.Encoding{
	utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM), utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM),
	unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
}

// textStart matches a byte order mark, or the ASCII with which every page and all JSON start.
var textStart = lazy.Regexp(`^(\x{feff}|[\t\n\r -~]{2})`)

// narrow returns text in UTF-8 with no byte order mark, whichever form of Unicode it is in. It leaves other bytes as they are.
func narrow(head []byte) []byte {
	const twoCharacters = 8
	for _, wide := range wideEncodings {
		if start, _ := wide.NewDecoder().Bytes(head[:min(len(head), twoCharacters)]); textStart().Match(start) {
			head, _ = wide.NewDecoder().Bytes(head) // What cannot be decoded is replaced.
			break
		}
	}
	return bytes.TrimPrefix(head, []byte("\ufeff"))
}

// startsJSON reports whether some text is JSON's object or array, as far as it goes. Zeros after it make it a disk.
func startsJSON(text []byte) bool {
	text = bytes.TrimLeft(text, "\ufeff \t\r\n")
	err := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage))
	return (has(text, 0, "{") || has(text, 0, "[")) && !bytes.Contains(text, []byte{0}) && (err == nil || errors.Is(err, io.ErrUnexpectedEOF))
}

// identify returns nil for bytes that are of no known kind, and so may be a raw disk.
// The tail is nil, and the size negative, while they are unknown.
func identify(head, tail []byte, size int64) *kind {
	for _, k := range kinds {
		end := head
		if k.footer {
			end = tail
		}
		if k.matches(end) {
			return k
		}
	}
	text := narrow(head)
	contentType := http.DetectContentType(text)
	isText := strings.HasPrefix(contentType, "text/")
	// A server's message is short. Disks for tests are often long text, or one letter.
	short, ragged, filled := len(head) < headBytes, size > 0 && size%sectorSize != 0, bytes.Count(head, head[:1]) == len(head)
	switch {
	case strings.HasPrefix(contentType, "text/html"), strings.HasPrefix(contentType, "text/xml"), isText && markup().Match(text):
		return &kind{what: fmt.Sprintf("a web page that starts %.60q", text), advice: downloadAgain}
	case isText && !filled && (short && (ragged || json.Valid(text)) || startsJSON(text)):
		return &kind{what: fmt.Sprintf("text that starts %.60q", text), advice: downloadAgain}
	}
	return nil
}

// rawExtensions promise a raw disk.
var rawExtensions = strings.Fields(".raw .img .iso")

func extensionOf(name string) string { return strings.ToLower(filepath.Ext(name)) }

// isTelling reports whether an extension promises any kind of file.
func isTelling(extension string) bool {
	return slices.Contains(rawExtensions, extension) || slices.ContainsFunc(kinds, func(k *kind) bool { return slices.Contains(k.extensions, extension) })
}

// partSuffix matches what split, 7z and their like add to a file's name.
var partSuffix = lazy.Regexp(`^\.(\d{2,3}|a[a-z]|part.{0,4})$`)

// isSplitPart takes a number after a raw disk's extension for a version, as in disk.img.01.
func isSplitPart(name string) bool {
	suffix := extensionOf(name)
	extension := extensionOf(strings.TrimSuffix(name, filepath.Ext(name)))
	isVersion := slices.Contains(rawExtensions, extension) && strings.Trim(suffix, ".0123456789") == ""
	return partSuffix().MatchString(suffix) && isTelling(extension) && !isVersion
}

// isFlatExtent reports whether a file has VMware's name for the raw disk behind a VMDK descriptor.
func isFlatExtent(name string) bool { return strings.HasSuffix(strings.ToLower(name), "-flat.vmdk") }
