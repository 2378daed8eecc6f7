package replica

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

const (
	scrubFileName = "scrub.json"
	// These fractions of Config.ScrubInterval are one minute and ten seconds by default.
	// The start delay leaves the disk to the replay of the log and to the key indexes.
	scrubStartFraction = 1.0 / 1440
	scrubSaveFraction  = 1.0 / 8640
)

// scrubRecord is the progress of one store that outlasts a restart.
type scrubRecord struct {
	Shard   keyspace.ShardID
	Replica keyspace.ReplicaID
	// VerifiedTime is the start of the last complete pass, and PassStartTime that of the pass at Cursor.
	VerifiedTime  time.Time
	PassStartTime time.Time            `json:",omitzero"`
	Cursor        storage.VerifyCursor `json:",omitzero"`
}

// makeDue makes a new pass due at now, unless one is.
func (r *scrubRecord) makeDue(now time.Time, interval time.Duration) {
	if dueTime := now.Add(-scaleDuration(interval, scrubDueFraction)); r.VerifiedTime.IsZero() || r.VerifiedTime.After(dueTime) {
		r.VerifiedTime, r.Cursor = dueTime, storage.VerifyCursor{}
	}
}

// scrubFile is the file of a host's scrubRecords. Losing it only makes every store due.
type scrubFile struct {
	// records is what the file holds.
	records          []scrubRecord
	isLoaded, isBusy bool
	nextSaveTime     time.Duration
}

func (f *scrubFile) findRecord(shard keyspace.ShardID, id keyspace.ReplicaID) (scrubRecord, bool) {
	index := slices.IndexFunc(f.records, func(record scrubRecord) bool { return record.Shard == shard && record.Replica == id })
	if index < 0 {
		return scrubRecord{}, false
	}
	return f.records[index], true
}

// loadScrubFile reports whether the file is loaded. It starts that after the start delay, or for a verification.
func (h *Host) loadScrubFile() bool {
	f := &h.scrubber.file
	isDelayed := h.clock.GetTick() < h.clock.CountTicks(scaleDuration(h.config.ScrubInterval, scrubStartFraction))
	if f.isLoaded || f.isBusy || isDelayed && h.scrubber.requestCount == 0 {
		return f.isLoaded
	}
	f.isBusy = true
	var records []scrubRecord
	h.loop.Background(func() {
		path := h.config.FS.PathJoin(h.config.Directory, scrubFileName)
		contents, err := durable.ReadFile(h.config.FS, path)
		if err == nil {
			err = json.Unmarshal(contents, &records)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			h.config.Logger.Warn("cannot read the progress of scrubbing; every store is due", "path", path, "error", err)
			records = nil
		}
	}, func() { *f = scrubFile{records: records, isLoaded: true} })
	return false
}

// saveScrubFile writes the records in the background if they have changed.
func (h *Host) saveScrubFile() {
	f, now := &h.scrubber.file, h.config.Runtime.Now()
	if f.isBusy || now < f.nextSaveTime {
		return
	}
	var records []scrubRecord
	for _, r := range h.listReplicas() {
		if store := h.scrubber.stores[r.shard]; store != nil {
			records = append(records, store.scrubRecord)
		}
	}
	f.nextSaveTime = now + scaleDuration(h.config.ScrubInterval, scrubSaveFraction)
	// A host that is closing has lost some of its replicas.
	if slices.Equal(records, f.records) || h.isClosing() {
		return
	}
	f.isBusy = true
	contents, err := json.Marshal(records)
	h.loop.Background(func() {
		if err == nil {
			err = durable.ReplaceFile(h.config.FS, h.config.FS.PathJoin(h.config.Directory, scrubFileName), contents)
		}
	}, func() {
		if f.isBusy = false; err != nil {
			h.config.Logger.Warn("cannot save the progress of scrubbing", "error", err)
		} else {
			f.records = records
		}
	})
}

func (h *Host) isClosing() bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.isClosed
}
