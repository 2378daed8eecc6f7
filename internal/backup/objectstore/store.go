// Package objectstore keeps immutable, named objects in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"sync"
)

// ErrNotFound reports an object that does not exist.
var ErrNotFound = errors.New("the object is missing")

// Store holds objects whose names are NAME or DIRECTORY/NAME. Its methods block, and are safe for concurrent use.
type Store interface {
	// Put makes an object durable. A reader sees all of it or none. After an error it may still read data, and take effect.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns the contents of each object. Its error names the object.
	Get(ctx context.Context, names ...string) ([][]byte, error)
	// GetSizes returns the size of each object of names that exists. They must be in one directory, and sorted.
	GetSizes(ctx context.Context, names []string) (map[string]int64, error)
	// List returns the objects of directory whose names exceed startAfter, sorted by name. The
	// directory "" holds the objects without a directory, and one entry for each other directory.
	List(ctx context.Context, directory, startAfter string) ([]Entry, error)
	// Delete ignores objects that do not exist.
	Delete(ctx context.Context, names []string) error
}

// Entry is one listed object.
type Entry struct {
	// Name includes the directory.
	Name string
	Size int64
}

func indexSizes(entries []Entry) map[string]int64 {
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		sizes[entry.Name] = entry.Size
	}
	return sizes
}

// Location is a parsed file:// or s3:// URL.
type Location struct {
	// Bucket is empty for a directory.
	Bucket string
	// Path is an absolute path, or the prefix within Bucket.
	Path string
}

// IsURL reports whether text has the form of a URL, and not that of a file's path.
func IsURL(text string) bool { return strings.Contains(text, "://") }

// ParseURL accepts file:///PATH and s3://BUCKET[/PREFIX]. Its errors do not repeat text, which may hold a secret.
func ParseURL(text string) (Location, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil:
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return Location{}, errors.New("the URL has a user, a query or a fragment; " +
			"set the credentials, endpoint and region in the environment, and write ? as %3F and # as %23")
	case parsed.Scheme == "file" && parsed.Host == "" && path.IsAbs(parsed.Path):
		return Location{Path: path.Clean(parsed.Path)}, nil
	case parsed.Scheme == "s3" && parsed.Host != "" && parsed.Port() == "":
		return Location{Bucket: parsed.Host, Path: path.Clean("/" + parsed.Path)}, nil
	}
	return Location{}, errors.New("the URL is neither file:///ABSOLUTE_PATH nor s3://BUCKET/PREFIX")
}

// String returns the canonical URL.
func (l Location) String() string {
	canonical := url.URL{Scheme: "file", Host: l.Bucket, Path: l.Path}
	if l.Bucket != "" {
		canonical.Scheme = "s3"
	}
	return canonical.String()
}

// Open returns the store at a URL. It makes no request. Each of its requests ends with its context, or
// with ErrTimeout.
func Open(text string) (Store, error) {
	location, err := ParseURL(text)
	if err != nil {
		return nil, err
	}
	if location.Bucket == "" {
		return mountedStore{newRequestRunner(location), location.Path, new(sync.Map)}, nil
	}
	return openBucket(location)
}

func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
