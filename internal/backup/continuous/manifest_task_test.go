package continuous

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

func runOnOnlyServer(s *Service, sent task) error {
	result := make(chan error, 1)
	s.post(func() {
		s.dispatchTask(s.scope, []keyspace.Address{s.Address}, sent, func(_ keyspace.Address, _ *taskResult, err error) { result <- err })
	})
	return <-result
}

func TestTasksReadTheHeaderAndListConcurrently(t *testing.T) {
	window := archive.Window{AfterTS: 1, UntilTS: 2}
	for name, sent := range map[string]task{
		"manifest": {Manifest: &archive.Manifest{ID: "id", Window: window, Objects: []archive.Object{{Name: archive.GetObjectName(window, 1), Size: 1}}}},
		"check":    {Check: &check{LastClaim: new(archive.Claim)}},
	} {
		t.Run(name, func(t *testing.T) { requireConcurrentListing(t, sent) })
	}
}

// requireConcurrentListing runs sent on an empty bucket, which answers the read of the header only once it has received a listing.
func requireConcurrentListing(t *testing.T, sent task) {
	listed := make(chan struct{})
	reportListing := sync.OnceFunc(func() { close(listed) })
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("a bucket without the header has received %s %s", request.Method, request.URL)
		}
		if request.URL.Query().Has("list-type") {
			reportListing()
			_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
			return
		}
		select {
		case <-listed:
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, "<Error><Code>NoSuchKey</Code></Error>")
		case <-request.Context().Done():
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock",
	} {
		t.Setenv(name, value)
	}
	s := NewService(Config{Address: "server", Runtime: loop.NewSystem()})
	defer s.Close()
	sent.Destination, sent.Timeout = destination{URL: "s3://bucket/shop", BackupID: "id"}, 20*time.Second
	err := runOnOnlyServer(s, sent)
	require.Equal(t, codes.DataLoss, getErrorCode(err), "expected the missing header, got %v", err)
}

// slowWriteStore delays each write, until its context ends.
type slowWriteStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowWriteStore) Put(ctx context.Context, name string, data []byte) error {
	select {
	case <-time.After(s.delay):
		return s.Store.Put(ctx, name, data)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func TestFastCheckKeepsTheTimeoutOfSlowManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewDirectory(vfs.NewMem(), "/backup")
		require.NoError(t, archive.Create(t.Context(), store, "id", "cluster"))
		openStore := func(string) (objectstore.Store, error) { return slowWriteStore{store, 3 * time.Second}, nil }
		s := NewService(Config{Settings: Settings{OpenStore: openStore}, Address: "server", Runtime: loop.NewSystem()})
		defer time.Sleep(time.Minute) // The idle background workers end.
		defer s.Close()
		target := destination{BackupID: "id"}
		write := task{Destination: target, Manifest: &archive.Manifest{ID: "id", Window: archive.Window{AfterTS: 1, UntilTS: 2}}}
		for range 2 {
			require.Equal(t, codes.DeadlineExceeded, getErrorCode(runOnOnlyServer(s, write)))
		}
		require.NoError(t, runOnOnlyServer(s, write))
		time.Sleep(historyDuration + time.Second)
		require.NoError(t, runOnOnlyServer(s, task{Destination: target, Check: new(check)}))
		require.NoError(t, runOnOnlyServer(s, write))
	})
}
