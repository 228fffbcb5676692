package remote

import (
	"errors"
	"net/url"

	"swarmboot/internal/platform/bucket"
)

// NewObject is NewResource for an object on the S3 server that the AWS_ variables name. Like a registry, that must use https unless it is
// on loopback, or the caller has a checksum.
func NewObject(object bucket.Address, summed bool, tell func(line string)) (*Resource, error) {
	settings, err := bucket.ReadSettings()
	if err != nil {
		return nil, err
	} else if server := settings.Endpoint; server != nil && server.Scheme == "http" && !summed && !isLoopback(server.Hostname()) {
		return nil, errors.New("AWS_ENDPOINT_URL is plain http, so nothing would show if the object were changed on its way here: " +
			"add --sha256 with the object's checksum, as `sha256sum` prints it, or give the server https")
	}
	r := NewResource(&url.URL{Scheme: "https"}, false, tell) // The downloader supplies the address, and gives no redirect.
	if settings.TLS != nil {
		r.Transport.TLSClientConfig = settings.TLS
	}
	r.send = settings.Downloader(object, r.RoundTrip)
	return r, nil
}
