package bucket

import (
	"errors"
	"strings"

	"swarmboot/internal/platform/lazy"
)

const scheme = "s3://"

// isName also admits the capitals and underscores of old buckets. It admits no password, so a message may show an Address.
var isName = lazy.Matcher(`^[A-Za-z0-9][A-Za-z0-9._-]{0,254}$`)

// An Address is s3://BUCKET/KEY. As in other S3 tools, the key is taken as it is written, with no escapes or query.
type Address struct{ Bucket, Key string }

// IsAddress reports whether text is meant as an Address.
func IsAddress(text string) bool {
	return strings.EqualFold(text[:min(len(text), len(scheme))], scheme)
}

// Parse allows an empty key. Its error leaves the text out, since that may hold a secret.
func Parse(text string) (Address, error) {
	if IsAddress(text) {
		if name, key, _ := strings.Cut(text[len(scheme):], "/"); isName(name) {
			return Address{name, key}, nil
		}
	}
	return Address{}, errors.New("an address in a bucket is s3://BUCKET/KEY. The server goes in AWS_ENDPOINT_URL, " +
		"and the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
}

func (a Address) String() string { return strings.TrimSuffix(scheme+a.Bucket+"/"+a.Key, "/") }
