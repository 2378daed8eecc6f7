package continuous

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Settings are what differs between a process and the tests. A zero value selects the default.
type Settings struct {
	// OpenStore must not block. The default is objectstore.Open.
	OpenStore func(url string) (objectstore.Store, error)
	// RoundInterval is the length of a window of changes. Default 3 s.
	RoundInterval time.Duration
	// BaseInterval is the age of a base at which any change makes another due. Default 24 h.
	BaseInterval time.Duration
	// MaxOutage is how long a backup that makes no progress holds the safe point. It then needs a new base. Default 6 h.
	MaxOutage time.Duration
	// ObjectBytes is the size of the records in a full object. A restore sorts 4 times as many in
	// memory, and divides a base into ranges of 16 times as many. The default depends on MemoryBudget.
	ObjectBytes int
	// CoreCount is the number of cores that the server uses. Default 1.
	CoreCount int
}

// Shards is the part of *shard.Service that a Service uses.
type Shards interface {
	OpenChangeReader(window mvcc.ChangeWindow, done func(*mvcc.ChangeReader, error))
	GetCommandRate() int
}

// Config holds the dependencies of a Service.
type Config struct {
	Settings
	Address     keyspace.Address
	Runtime     loop.Runtime
	Logger      *slog.Logger
	Coordinator *txn.Coordinator
	Metadata    *meta.Client
	Shards      Shards
	// A restore keeps its temporary files, which have no name, in Directory on FS.
	FS           vfs.FS
	Directory    string
	MemoryBudget int64
}

// Service is one server's meta.BackupService. It has no timer while neither a backup nor a restore runs.
type Service struct {
	Config
	scope
	restorer *restore.Restorer
	// coordinator is nil unless the server leads the metadata group.
	coordinator *coordinator
	taskTable
	dispatcher dispatcher
	// store is that of storeURL, or nil.
	store    objectstore.Store
	storeURL string
}

// NewService returns a Service.
func NewService(config Config) *Service {
	if config.OpenStore == nil {
		config.OpenStore = objectstore.Open
	}
	config.RoundInterval = cmp.Or(config.RoundInterval, 3*time.Second)
	config.BaseInterval = cmp.Or(config.BaseInterval, 24*time.Hour)
	config.MaxOutage = cmp.Or(config.MaxOutage, 6*time.Hour)
	config.ObjectBytes = cmp.Or(config.ObjectBytes, int(min(max(config.MemoryBudget/512, 256<<10), 8<<20)))
	tracker := &restore.Tracker{Coordinator: config.Coordinator, Metadata: config.Metadata}
	return &Service{
		Config:     config,
		scope:      scope{loop: config.Runtime.NewLoop("backup"), ctx: context.Background()}.derive(),
		restorer:   &restore.Restorer{Tracker: tracker, Runtime: config.Runtime},
		taskTable:  taskTable{tasks: map[taskID]*hostedTask{}},
		dispatcher: dispatcher{failedAt: map[keyspace.Address]time.Duration{}},
	}
}

// Close interrupts the requests to the object store, and stops the service.
func (s *Service) Close() {
	s.cancel()
	s.loop.Close()
	lagGauge.Set(0)
}

// StartLeading implements meta.BackupService.
func (s *Service) StartLeading(record json.RawMessage, save func(record json.RawMessage, done func())) {
	s.post(func() { s.coordinator = startCoordinator(s, record, save) })
}

// StopLeading implements meta.BackupService.
func (s *Service) StopLeading() {
	s.post(func() {
		s.coordinator.cancel()
		s.coordinator = nil
		lagGauge.Set(0)
	})
}

// HandleCall implements meta.BackupService. The caller repeats a call that gets no response.
func (s *Service) HandleCall(request json.RawMessage, respond func(json.RawMessage)) {
	s.post(func() {
		var decoded call
		if json.Unmarshal(request, &decoded) == nil && s.coordinator != nil {
			s.coordinator.handleCall(decoded, respond)
		}
	})
}

// HandleTask implements meta.BackupService.
func (s *Service) HandleTask(request json.RawMessage, respond func(json.RawMessage)) {
	s.post(func() {
		var decoded task
		if json.Unmarshal(request, &decoded) == nil {
			s.pollTask(decoded, newResponder[taskResult](respond))
		}
	})
}

// getStore keeps the last store, and with it its connections, until discardStore.
func (s *Service) getStore(url string) (store objectstore.Store, err error) {
	if s.store == nil || s.storeURL != url {
		s.storeURL = url
		s.store, err = s.OpenStore(url)
	}
	return s.store, err
}

// discardStore follows a failure, so that the next attempt reads the credentials again.
func (s *Service) discardStore() { s.store = nil }

// useStore runs work in the background of within.
func (s *Service) useStore(within scope, url string, work func(context.Context, objectstore.Store) error, done func(error)) {
	store, err := s.getStore(url)
	within.runInBackground(func() error {
		if err != nil {
			return err
		}
		ctx, release := objectstore.Pin(within.ctx)
		defer release()
		return work(ctx, store)
	}, func(err error) {
		if err != nil {
			s.discardStore()
			err = prefixError(url, err)
		}
		done(err)
	})
}

// runTimedRequest runs work for t, in one directory. After timeout it interrupts work, and gives DEADLINE_EXCEEDED.
func (s *Service) runTimedRequest(t *hostedTask, timeout time.Duration, work func(context.Context) error, done func(error)) {
	startedAt := s.Runtime.Now()
	ctx, cancel := context.WithCancelCause(t.lifetime.ctx)
	timer := s.after(timeout, func() { cancel(objectstore.ErrTimeout) })
	s.runInBackground(func() error {
		ctx, release := objectstore.Pin(ctx)
		defer release()
		return work(ctx)
	}, func(err error) {
		timer.Stop()
		cancel(nil)
		if err == nil {
			t.longestRequest = max(t.longestRequest, s.Runtime.Now()-startedAt)
			done(nil)
			return
		}
		if errors.Is(err, objectstore.ErrTimeout) {
			err = status.Error(codes.DeadlineExceeded, err.Error())
		}
		done(prefixError(t.Destination.URL, err))
	})
}

// listTables returns the range of each table.
func listTables() (tables []keyspace.Range) {
	for _, table := range schema.Tables {
		tables = append(tables, table.ID.Range())
	}
	return tables
}
