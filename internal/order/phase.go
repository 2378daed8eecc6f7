package order

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/txn"
)

// Phase says whether a cluster may serve calls. A restore writes rows outside any
// transaction, so no other call may run until it has finished. A phase only advances.
type Phase int

// The phases.
const (
	PhaseEmpty     Phase = iota // Neither a write nor a restore has begun.
	PhaseRestoring              // A restore has begun, and has not finished.
	PhaseOpen                   // A write came first, or the restore has finished.
)

// The control character keeps these keys apart from every identifier's.
var (
	// restoreMarkerKey is decided once, as an order ID is: a restore inserts its
	// snapshot_ts there, or the first write fences it.
	restoreMarkerKey = appendKey(nil, TableAdjustment, "\x00restore")
	// A fence at any of openMarkerKeys proves PhaseOpen. They are on different
	// shards, so that a gateway can start while one has no leader.
	openMarkerKeys = [][]byte{
		appendKey(nil, TableStock, "\x00open"),
		appendKey(nil, TableCoupon, "\x00open"),
		appendKey(nil, TableShopper, "\x00open"),
	}
	markerKeys = append([][]byte{restoreMarkerKey}, openMarkerKeys...)
)

func isMarkerKey(key []byte) bool {
	return key[keyspace.PrefixSize] == 0 && slices.ContainsFunc(markerKeys, func(marker []byte) bool { return bytes.Equal(marker, key) })
}

// GetPhase returns a phase that the cluster had at some time during the call.
func (s *Service) GetPhase(done func(Phase, error)) {
	var mutex sync.Mutex
	var phase Phase
	var err error
	remainingCount := len(markerKeys)
	for _, key := range markerKeys {
		s.Coordinator.Inspect(key, func(result txn.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if phase == PhaseOpen {
				return
			}
			switch result.Status {
			case kv.StatusFenced:
				phase, err, remainingCount = PhaseOpen, nil, 1
			case kv.StatusExists:
				phase = PhaseRestoring
			case kv.StatusNotFound:
			default:
				err = convertFailure(result)
			}
			if remainingCount--; remainingCount == 0 {
				done(phase, err)
			}
		})
	}
}

// OpenCluster is GetPhase, except that it advances PhaseEmpty to PhaseOpen.
func (s *Service) OpenCluster(done func(Phase, error)) {
	s.Coordinator.Fence(restoreMarkerKey, abortedFence, func(result txn.Result) {
		switch result.Status {
		case kv.StatusFenced:
			s.writeOpenMarkers(func(error) {}) // They only repeat what the fence proves.
			done(PhaseOpen, nil)
		case kv.StatusExists:
			s.GetPhase(done)
		default:
			done(PhaseEmpty, convertFailure(result))
		}
	})
}

func (s *Service) writeOpenMarkers(done func(error)) {
	var mutex sync.Mutex
	var err error
	remainingCount := len(openMarkerKeys)
	for _, key := range openMarkerKeys {
		s.Coordinator.Fence(key, abortedFence, func(result txn.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if result.Status != kv.StatusFenced {
				err = cmp.Or(err, convertFailure(result))
			}
			if remainingCount--; remainingCount == 0 {
				done(err)
			}
		})
	}
}
