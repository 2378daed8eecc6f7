package sim

import (
	"io"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/orders/expiry"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (s *simulation) newEngine(process *simenv.Process) storage.Engine {
	if s.scenario.usesMemoryEngine {
		return trackedEngine{storage.NewMemoryEngine(process.FS()), s}
	}
	return trackedEngine{storage.NewEngine(storage.Config{
		FS: process.FS(), GetExpiry: expiry.GetCellExpiry, GetChangeTime: mvcc.GetChangeTime,
		Logger: process.Logger(), IsSynchronous: true, GenerateSalt: process.Uint64,
	}), s}
}

// trackedEngine records exports. One that a crashed process left open has a
// parked coroutine, which would keep the whole run in memory.
type trackedEngine struct {
	storage.Engine
	simulation *simulation
}

type trackedStore struct {
	storage.Store
	simulation *simulation
}

func (e trackedEngine) Open(directory string, owner storage.Owner) (storage.Store, error) {
	store, err := e.Engine.Open(directory, owner)
	if err != nil {
		return nil, err
	}
	return trackedStore{store, e.simulation}, nil
}

func (s trackedStore) ExportSegments(progress []byte) (io.ReadCloser, error) {
	export, err := s.Store.ExportSegments(progress)
	if err == nil {
		s.simulation.exports = append(s.simulation.exports, export)
	}
	return export, err
}

func (s *simulation) closeExports() {
	for _, export := range s.exports {
		_ = export.Close()
	}
}
