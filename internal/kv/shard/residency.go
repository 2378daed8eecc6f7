package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// Every replica loads its resident rows in the background, and serves from the disk meanwhile. A split
// closes one machine and opens two on its last checkpoint, in either order. Those take over its rows.

// offerTimeout is how long the rows of a closed machine wait for one that opens the same checkpoint.
const offerTimeout = 5 * time.Second

var pathResidentAdopted = coverage.NewPath("resident_rows_adopted")

func (m *machine) startResidency() {
	if m.service.config.GetResidency == nil {
		return
	}
	if isResident := m.service.config.GetResidency(m.keys.Start.Table()); isResident != nil {
		m.KeepResident(isResident, m.service.config.ResidentBudget)
		m.adoptResident()
	}
}

// adoptResident takes the offered rows of the machine's checkpoint, if there are any, and loads the rest.
func (m *machine) adoptResident() {
	if m.isClosed {
		return
	}
	if rows := m.service.takeResident(m); rows != nil {
		pathResidentAdopted.Record()
		m.AdoptResident(rows)
	}
	m.loadResident()
}

// IsWarming implements replica.StateMachine. A load of one part is too short to count.
func (m *machine) IsWarming() bool { return m.isLoadLong || !m.IsIndexed() }

func (m *machine) loadResident() {
	if m.isLoadingResident || m.service.config.ResidentBudget == nil {
		return
	}
	load := m.NewResidentLoad()
	residentBytes.Set(float64(m.service.config.ResidentBudget.GetUsedBytes()))
	if load == nil {
		m.isLoadLong, m.hasEndedLoad = false, true
		return
	}
	m.isLoadingResident = true
	var err error
	m.loop.Background(func() { err = load.Read() }, func() {
		switch m.isLoadingResident = false; {
		case m.isClosed:
		case err != nil:
			m.group.Fail(err)
		default:
			m.FinishResidentLoad(load)
			m.isLoadLong = !m.hasEndedLoad
			m.loadResident()
		}
	})
}

// offerResident takes over rows, which may be nil, and tells the open machines of them.
func (s *Service) offerResident(rows *mvcc.ResidentSnapshot) {
	if rows == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offeredRows = append(s.offeredRows, rows)
	for _, id := range slices.Sorted(maps.Keys(s.machines)) {
		s.machines[id].loop.Post(s.machines[id].adoptResident)
	}
	s.config.Loop.After(offerTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.offeredRows = slices.DeleteFunc(s.offeredRows, func(offered *mvcc.ResidentSnapshot) bool { return offered == rows })
		rows.Close()
	})
}

// takeResident returns the offered rows that have the checkpoint and the range of m, or nil.
func (s *Service) takeResident(m *machine) *mvcc.ResidentSnapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, offered := range s.offeredRows {
		if offered.CheckpointID != m.GetCheckpointID() {
			continue
		}
		if rows := offered.TakeRange(m.keys); rows != nil {
			return rows
		}
	}
	return nil
}
