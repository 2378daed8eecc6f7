package sim

import (
	"fmt"
	"log/slog"
	"path"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The paths of docs/format.md.
const (
	dataDirectory   = "data"
	identityPath    = dataDirectory + "/identity.json"
	logDirectory    = dataDirectory + "/store/log"
	storesDirectory = dataDirectory + "/store/stores"
)

type storeID struct {
	shard   keyspace.ShardID
	replica keyspace.ReplicaID
}

func (id storeID) getPath() string {
	return fmt.Sprintf("%s/%d-%d", storesDirectory, id.shard, id.replica)
}

// listStores leaves out retired and temporary stores.
func listStores(disk *simenv.Disk) (stores []storeID) {
	names, _ := disk.FS().List(storesDirectory) // A new disk lacks the directory.
	for _, name := range names {
		var id storeID
		if _, err := fmt.Sscanf(name, "%d-%d", &id.shard, &id.replica); err == nil && path.Base(id.getPath()) == name {
			stores = append(stores, id)
		}
	}
	return stores
}

// openLogCopy opens a copy of the server's Raft log in a simulator of its own, which leaves the run unchanged.
func (s *server) openLogCopy() (*raftlog.Log, error) {
	host := simenv.New(0, simenv.Config{}).AddHost(s.Address())
	host.ReplaceDisk(s.Disk().Clone())
	process := host.Start()
	return raftlog.Open(raftlog.Config{
		Runtime: process, FS: process.FS(), Directory: logDirectory, Owner: s.node.ID(),
		Logger: slog.New(slog.DiscardHandler), SegmentSize: 64 << 10,
	})
}
