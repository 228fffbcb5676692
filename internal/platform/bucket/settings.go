package bucket

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// otherLogins are the variables by which the AWS tools find credentials in ways that this package lacks.
var otherLogins = []string{"AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"}

const loginAdvice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, which `aws configure export-credentials --format env` prints"

// Settings say how to reach a server.
type Settings struct {
	Endpoint *url.URL    // nil for Amazon's
	TLS      *tls.Config // nil for the machine's certificates

	region      string
	credentials aws.Credentials // zero for a public bucket
}

// ReadSettings reads the AWS_ variables, and nothing else. The SDK's own loader would ask a metadata address when it finds no
// credentials, and would add three times as much to the start of every command: see journal/backups-in-a-bucket.md.
func ReadSettings() (s Settings, err error) {
	s.region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
	s.credentials = aws.Credentials{
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	if !s.credentials.HasKeys() {
		for _, name := range append(otherLogins, "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY") {
			if os.Getenv(name) != "" {
				return s, fmt.Errorf("%s is not enough to use a bucket: %s", name, loginAdvice)
			}
		}
	}
	if text := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); text != "" {
		s.Endpoint, err = url.Parse(text)
		if err != nil || s.Endpoint.Scheme != "https" && s.Endpoint.Scheme != "http" || s.Endpoint.Host == "" || s.Endpoint.User != nil || s.Endpoint.RawQuery != "" {
			return s, errors.New("AWS_ENDPOINT_URL must be https://HOST[:PORT] or http://HOST[:PORT], with no password or query")
		}
	}
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" {
		bundle, err := os.ReadFile(path)
		s.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !s.TLS.RootCAs.AppendCertsFromPEM(bundle) {
			return s, fmt.Errorf("AWS_CA_BUNDLE: %w", cmp.Or(err, errors.New("the file has no certificate in PEM form")))
		}
	}
	return s, nil
}

// client makes one request for each call. It does not retry, since the SDK's retries would not cover a reply's body.
func (s Settings) client(send Sender) *s3.Client {
	options := s3.Options{
		Region: s.region, HTTPClient: send, Retryer: aws.NopRetryer{}, Credentials: aws.AnonymousCredentials{},
		// Many servers lack the trailing checksums, and what is read has proofs of its own.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: 1 << 20, // so that a refusal is heard, and is not lost in a broken connection
	}
	if s.credentials.HasKeys() {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return s.credentials, nil })
	}
	if s.Endpoint != nil { // Few such servers have a host name for each bucket.
		options.BaseEndpoint, options.UsePathStyle = new(s.Endpoint.String()), true
	}
	return s3.New(options)
}
