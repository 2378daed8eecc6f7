package continuous

import (
	"encoding/json"
	"fmt"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

// maxLayoutAge is how long the ranges of a job share one list of shards and servers.
const maxLayoutAge = 500 * time.Millisecond

// record is what the metadata group replicates. It holds no secret.
type record struct {
	destination
	IsRunning bool
	StartedAt time.Time
	// Every timestamp from RecoverableFromTS to RecoverableUntilTS can be restored. They may be an earlier chain's.
	RecoverableFromTS, RecoverableUntilTS keyspace.Timestamp
	Chain                                 chain
	Lineage                               lineage
	// RoundDuration is that of the last round without a failure. It tells the next leadership that the destination is slow.
	RoundDuration time.Duration `json:",omitzero"`
	// StopFailure says why the backup has stopped without the latest changes, or is empty.
	StopFailure string `json:",omitzero"`
	// KnownArchives are the last ones, oldest first.
	KnownArchives []knownArchive `json:",omitzero"`
	// AnsweredRequestIDs are those of the last starts and stops that have succeeded, oldest first.
	AnsweredRequestIDs []uint64 `json:",omitzero"`
}

type destination struct {
	URL       string
	BackupID  archive.ID
	Recipient string `json:",omitzero"`
}

// coordinator is one leadership of the metadata group.
type coordinator struct {
	scope
	service *Service
	record  record
	save    func(record json.RawMessage, done func())
	// savedAt is the time of the last call of save.
	savedAt time.Duration

	// isControlling is set during a start or a stop.
	isControlling bool
	// rounds is nil unless the backup runs.
	rounds *rounds
	// manifestWriter is the server whose manifest was confirmed last, or empty.
	manifestWriter keyspace.Address
	// restoreJob is the last restore, or nil.
	restoreJob *restoreJob

	layout        *meta.Status
	layoutTime    time.Duration
	layoutWaiters []func(*meta.Status)
}

func startCoordinator(service *Service, encoded json.RawMessage, save func(json.RawMessage, func())) *coordinator {
	c := &coordinator{scope: service.derive(), service: service, save: save}
	if encoded != nil {
		if err := json.Unmarshal(encoded, &c.record); err != nil {
			panic(fmt.Sprintf("continuous: the replicated record %q: %v", encoded, err))
		}
	}
	if c.record.upgradeLineage(service.Metadata.GetClusterID()); c.record.IsRunning {
		c.rounds = startRounds(c)
	}
	return c
}

func (c *coordinator) handleCall(request call, respond func(json.RawMessage)) {
	switch done := newResponder[jorvikv1.ContinuousBackup](respond); {
	case request.Restore != nil:
		c.pollRestore(request.Restore, newResponder[jorvikv1.RestoreContinuousBackupResponse](respond))
	case request.IsUnverified:
		done(c.getStatus(), nil)
	case request.Start == nil && !request.IsStop:
		c.reportStatus(done)
	case c.isControlling: // The caller repeats its request.
	case c.isAnswered(request):
		c.respondWhenSaved(done)
	case request.IsStop:
		c.stopBackup(c.recordAnswer(request, done))
	default:
		c.startBackup(request.Start, c.recordAnswer(request, done))
	}
}

func (c *coordinator) saveRecord(within scope, done func()) {
	c.savedAt = c.service.Runtime.Now()
	c.save(encodeJSON(c.record), func() { within.post(done) })
}

// getLayout calls done with a recent list of shards and servers.
func (c *coordinator) getLayout(within scope, done func(*meta.Status)) {
	if c.layout != nil && c.service.Runtime.Now()-c.layoutTime < maxLayoutAge {
		done(c.layout)
		return
	}
	waiter := func(layout *meta.Status) { within.post(func() { done(layout) }) }
	if c.layoutWaiters = append(c.layoutWaiters, waiter); len(c.layoutWaiters) == 1 {
		c.fetchLayout()
	}
}

func (c *coordinator) fetchLayout() {
	c.service.Metadata.GetStatus(bindResult(c.scope, func(layout meta.Status, err error) {
		if err != nil {
			c.retry(0, c.fetchLayout)
			return
		}
		c.layout, c.layoutTime = &layout, c.service.Runtime.Now()
		for _, waiter := range c.layoutWaiters {
			waiter(c.layout)
		}
		c.layoutWaiters = nil
	}))
}
