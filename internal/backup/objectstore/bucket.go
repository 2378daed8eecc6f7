package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// responseTimeout bounds the wait for a reply's header.
	responseTimeout = 10 * time.Second
	// roleTimeout bounds a request for the credentials of the machine's role, which nothing answers outside a cloud.
	roleTimeout           = 2 * time.Second
	maxAttemptCount       = 3
	maxConcurrentRequests = 16
)

type bucketStore struct {
	client minio.Core
	runner requestRunner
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
	providers, err := listCredentialProviders()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: isSecure, Transport: transport,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %s: %w", endpoint.Host, err)
	}
	prefix := strings.TrimLeft(location.Path+"/", "/")
	return bucketStore{client: *client, runner: newRequestRunner(location), bucket: location.Bucket, prefix: prefix}, nil
}

// listCredentialProviders fails if the named credentials file is unreadable, because the chain would silently use the next provider.
func listCredentialProviders() ([]credentials.Provider, error) {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if path := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"); path != "" {
		if _, err := os.ReadFile(path); errors.Is(err, fs.ErrPermission) && os.Getenv("AWS_ACCESS_KEY_ID") == "" {
			return nil, fmt.Errorf("AWS_SHARED_CREDENTIALS_FILE: %w", err)
		}
		// Without Filename, minio-go reads neither file if ~/.aws/config is inaccessible, as under systemd's ProtectHome.
		providers = append(providers, &credentials.FileAWSCredentials{Filename: path})
	}
	if strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		return providers, nil
	}
	return append(providers, &credentials.IAM{Client: &http.Client{Timeout: roleTimeout}}), nil
}

func (b bucketStore) Put(ctx context.Context, name string, data []byte) error {
	// The server verifies Content-MD5, which buckets with object lock also require.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := runRequest(ctx, b.runner, func(ctx context.Context, onProgress progressFunc) (minio.UploadInfo, error) {
		onProgress(int64(len(data)))
		return b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	})
	return wrapError("write", name, err)
}

func (b bucketStore) Get(ctx context.Context, names ...string) ([][]byte, error) {
	contents := make([][]byte, len(names))
	return contents, runConcurrently(ctx, len(names), func(ctx context.Context, index int) (err error) {
		contents[index], err = runRequest(ctx, b.runner, func(ctx context.Context, onProgress progressFunc) ([]byte, error) {
			body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+names[index], minio.GetObjectOptions{})
			if isMissing(err) {
				return nil, ErrNotFound
			} else if err != nil {
				return nil, err
			}
			defer body.Close()
			onProgress(max(info.Size, 0))
			buffer := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
			_, err = io.Copy(buffer, body)
			return buffer.Bytes(), err
		})
		return wrapError("read", names[index], err)
	})
}

func isMissing(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

// GetSizes lists the prefix that names share, which takes one request for 1,000 objects.
func (b bucketStore) GetSizes(ctx context.Context, names []string) (map[string]int64, error) {
	if len(names) == 0 {
		return map[string]int64{}, nil
	}
	prefix := names[0]
	for !strings.HasPrefix(names[len(names)-1], prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	entries, err := b.listObjects(ctx, minio.ListObjectsOptions{Prefix: b.prefix + prefix})
	return indexSizes(slices.DeleteFunc(entries, func(entry Entry) bool {
		_, isNamed := slices.BinarySearch(names, entry.Name)
		return !isNamed
	})), err
}

func (b bucketStore) List(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + strings.TrimLeft(directory+"/", "/")}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	return b.listObjects(ctx, options)
}

func (b bucketStore) listObjects(ctx context.Context, options minio.ListObjectsOptions) ([]Entry, error) {
	entries, err := runRequest(ctx, b.runner, func(ctx context.Context, onProgress progressFunc) (entries []Entry, _ error) {
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if onProgress(0); object.Err != nil {
				return nil, object.Err
			}
			// A console creates a directory as an object with the name of its prefix.
			if object.Key != options.Prefix || !strings.HasSuffix(object.Key, "/") {
				entries = append(entries, Entry{strings.TrimSuffix(strings.TrimPrefix(object.Key, b.prefix), "/"), object.Size})
			}
		}
		return entries, ctx.Err() // A cancelled listing ends without an error.
	})
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, wrapError("list", options.Prefix, err)
}

// Delete accepts the 404 with which some stores answer for a missing object. Amazon S3 answers 204.
func (b bucketStore) Delete(ctx context.Context, names []string) error {
	return runConcurrently(ctx, len(names), func(ctx context.Context, index int) error {
		_, err := runRequest(ctx, b.runner, func(ctx context.Context, _ progressFunc) (struct{}, error) {
			return struct{}{}, b.client.RemoveObject(ctx, b.bucket, b.prefix+names[index], minio.RemoveObjectOptions{})
		})
		if isMissing(err) {
			return nil
		}
		return wrapError("delete", names[index], err)
	})
}

// RunReads calls independent reads of store, and returns the error of the first one in reads that fails. For a bucket they
// run concurrently. For a directory they run in sequence, because each request to a blocked mount holds a thread.
func RunReads(store Store, reads ...func() error) error {
	if _, isBucket := store.(bucketStore); !isBucket {
		for _, read := range reads {
			if err := read(); err != nil {
				return err
			}
		}
		return nil
	}
	var group sync.WaitGroup
	errs := make([]error, len(reads))
	for index, read := range reads {
		group.Go(func() { errs[index] = read() })
	}
	group.Wait()
	return cmp.Or(errs...)
}

// runConcurrently calls request for each index below count, and returns the first error.
func runConcurrently(ctx context.Context, count int, request func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return request(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
