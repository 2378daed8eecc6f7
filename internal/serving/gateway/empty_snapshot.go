package gateway

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// roundEmptyCursor returns what to report of timestamp, which a read has selected, after a check of the phase.
// An empty cluster has the same state at every timestamp, so it rounds down to the last one of a millisecond, though
// not below minTimestamp. A backup's source issues the same values as this cluster, from the start of each
// millisecond, and after the restore a cursor equal to the backup's would skip every restored order.
// A timestamp with the cluster's tag already differs from the source's.
func (p *phaseGuard) roundEmptyCursor(timestamp, minTimestamp uint64) uint64 {
	if p.openState.Load() != nil || timestamp == 0 || keyspace.Timestamp(timestamp).HasTag(uint64(p.orders.Metadata.GetClusterID())) {
		return timestamp
	}
	return max((timestamp+1)>>keyspace.LogicalBits<<keyspace.LogicalBits-1, minTimestamp)
}

// roundEmptySnapshot applies roundEmptyCursor to the snapshot_ts of response, if it has one.
func (p *phaseGuard) roundEmptySnapshot(response any, minTimestamp uint64) {
	if _, isBackup := response.(*jorvikv1.BackupResponse); isBackup {
		return // The checksums of its rows cover the snapshot.
	}
	snapshotTS := getSnapshotTS(response)
	if rounded := p.roundEmptyCursor(snapshotTS, minTimestamp); rounded != snapshotTS {
		message := response.(proto.Message).ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("snapshot_ts"), protoreflect.ValueOfUint64(rounded))
	}
}
