package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// requestTimeout bounds the transfer of one object, and responseTimeout the wait for a reply's header.
	requestTimeout  = 2 * time.Minute
	responseTimeout = 10 * time.Second
	// roleTimeout bounds a request for the credentials of the machine's role, which nothing answers outside a cloud.
	roleTimeout           = 2 * time.Second
	maxAttemptCount       = 3
	maxConcurrentRequests = 16
)

type bucketStore struct {
	client minio.Core
	bucket string
	// prefix is empty, or ends with a slash.
	prefix string
}

// openBucket takes the endpoint, the region and the credentials from where the AWS tools do.
func openBucket(location Location) (Store, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil ||
		strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL is not of the form https://HOST[:PORT]")
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = responseTimeout
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(listCredentialProviders()), Secure: isSecure, Transport: transport,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %s: %w", endpoint.Host, err)
	}
	prefix := strings.TrimLeft(location.Path+"/", "/")
	return bucketStore{client: *client, bucket: location.Bucket, prefix: prefix}, nil
}

func listCredentialProviders() []credentials.Provider {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		return providers
	}
	return append(providers, &credentials.IAM{Client: &http.Client{Timeout: roleTimeout}})
}

func (b bucketStore) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The server verifies Content-MD5, which buckets with object lock also require.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return wrapError("write", name, err)
}

func (b bucketStore) Get(ctx context.Context, names ...string) ([][]byte, error) {
	contents := make([][]byte, len(names))
	return contents, runRequests(ctx, len(names), func(ctx context.Context, index int) error {
		body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+names[index], minio.GetObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			err = ErrNotFound
		} else if err == nil {
			defer body.Close()
			buffer := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
			_, err = io.Copy(buffer, body)
			contents[index] = buffer.Bytes()
		}
		return wrapError("read", names[index], err)
	})
}

func (b bucketStore) List(ctx context.Context, directory, startAfter string) (entries []Entry, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + strings.TrimLeft(directory+"/", "/")}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, wrapError("list", options.Prefix, object.Err)
		}
		// A console creates a directory as an object with the name of its prefix.
		if object.Key != options.Prefix {
			entries = append(entries, Entry{strings.TrimSuffix(strings.TrimPrefix(object.Key, b.prefix), "/"), object.Size})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, wrapError("list", options.Prefix, ctx.Err()) // A cancelled listing ends without an error.
}

func (b bucketStore) Delete(ctx context.Context, names []string) error {
	return runRequests(ctx, len(names), func(ctx context.Context, index int) error {
		err := b.client.RemoveObject(ctx, b.bucket, b.prefix+names[index], minio.RemoveObjectOptions{})
		return wrapError("delete", names[index], err)
	})
}

// runRequests calls request for each index below count, and returns the first error.
func runRequests(ctx context.Context, count int, request func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			requestContext, cancel := context.WithTimeout(groupContext, requestTimeout)
			defer cancel()
			return request(requestContext, index)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
