package order

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/txn"
	"github.com/jorvik-market/jorvik/internal/wire"
)

const (
	backupFormatVersion = 1
	// maxBackupClockSkew keeps a wrong snapshot_ts from advancing the oracle
	// without bound, which cannot be undone.
	maxBackupClockSkew = 365 * 24 * time.Hour
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Backup implements AdminService.Backup. Fences have no versions, so a backup
// may hold some that were written after its snapshot; they are final all the same.
func (s *Service) Backup(request *jorvikv1.BackupRequest, done func(*jorvikv1.BackupResponse, error)) {
	var a arena
	rows := listing[[]byte]{
		keyRange:      newTableRange("backup", Tables[0].ID, Tables[len(Tables)-1].ID),
		includeFences: true,
		decodeElement: func(snapshotTS keyspace.Timestamp, rows []kv.Row) ([]byte, int, bool, error) {
			return a.commit(appendBackupRow(a.buffer, snapshotTS, rows[0])), 1, !isMarkerKey(rows[0].Key), nil
		},
	}
	respondWithPage(s, request, rows, done, func(p page[[]byte]) *jorvikv1.BackupResponse {
		return &jorvikv1.BackupResponse{SnapshotTs: p.snapshotTS, Rows: p.elements, NextPageToken: p.nextPageToken}
	})
}

// Restore implements AdminService.Restore.
func (s *Service) Restore(request *jorvikv1.RestoreRequest, done func(*jorvikv1.RestoreResponse, error)) {
	snapshotTS := keyspace.Timestamp(request.SnapshotTs)
	if snapshotTS == 0 || snapshotTS.Time().After(s.Runtime.WallTime().Add(maxBackupClockSkew)) {
		done(nil, newInvalidError("snapshot_ts %d is not the timestamp of a backup", snapshotTS))
		return
	}
	rows, err := decodeBackupRows(snapshotTS, request.Rows)
	if err != nil {
		done(nil, err)
		return
	}
	respond := func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.RestoreResponse{}, nil)
	}
	s.claimCluster(snapshotTS, func(err error) {
		if err != nil {
			respond(err)
			return
		}
		if len(rows) == 0 && !request.Finish {
			s.checkRestoring(respond)
			return
		}
		s.Coordinator.Restore(rows, snapshotTS, func(err error) {
			switch {
			case err != nil:
				respond(ConvertError(err))
			case request.Finish:
				s.writeOpenMarkers(snapshotTS, respond)
			default:
				respond(nil)
			}
		})
	})
}

// checkRestoring keeps a repeated restore from reporting success on a cluster
// that may have changed since the first.
func (s *Service) checkRestoring(done func(error)) {
	s.GetClusterState(func(state ClusterState, err error) {
		if state.Phase == PhaseOpen {
			err = status.Error(codes.FailedPrecondition, "an earlier restore of this backup has finished; to return to the backup, restore it into a new cluster")
		}
		done(err)
	})
}

// claimCluster succeeds if the cluster has the marker of this backup, or is in
// PhaseEmpty and now gets it. The oracle passes snapshotTS before the marker exists.
func (s *Service) claimCluster(snapshotTS keyspace.Timestamp, done func(error)) {
	marker := wire.AppendUint64(nil, snapshotTS)
	checkMarker := func(result txn.Result) {
		switch {
		case result.Status == kv.StatusCommitted, result.Status == kv.StatusExists && bytes.Equal(result.Value, marker):
			done(nil)
		case result.Status == kv.StatusExists:
			done(status.Errorf(codes.FailedPrecondition, "the cluster was restored from a backup other than that of snapshot_ts %d", snapshotTS))
		case result.Status == kv.StatusFenced:
			done(status.Error(codes.FailedPrecondition, "the cluster has received writes; restore needs an empty cluster"))
		default:
			done(convertFailure(result))
		}
	}
	insertMarker := func(err error) {
		if err != nil {
			done(ConvertError(err))
			return
		}
		s.Coordinator.Submit([]txn.Transaction{{
			Mutations: []kv.Mutation{{Kind: kv.Insert, Key: restoreMarkerKey, Value: marker}},
			Handler:   unfencedHandler(checkMarker),
		}})
	}
	s.Coordinator.Inspect(restoreMarkerKey, func(result txn.Result) {
		if result.Status != kv.StatusNotFound {
			checkMarker(result)
			return
		}
		s.Metadata.AdvanceTimestamps(snapshotTS, insertMarker)
	})
}

// appendBackupRow appends the format version, the row and a checksum.
func appendBackupRow(buffer []byte, snapshotTS keyspace.Timestamp, row kv.Row) []byte {
	start := len(buffer)
	buffer = wire.AppendBytes(append(buffer, backupFormatVersion, byte(row.Kind)), row.Key)
	switch row.Kind {
	case kv.RowCounter:
		buffer = wire.AppendVarint(buffer, row.Counter)
	case kv.RowValue:
		buffer = append(wire.AppendUint64(buffer, row.CommitTS), row.Value...)
	default:
		buffer = append(buffer, row.Value...)
	}
	return binary.LittleEndian.AppendUint32(buffer, computeRowChecksum(snapshotTS, buffer[start:]))
}

// computeRowChecksum is seeded with the snapshot, so rows of two backups cannot be mixed.
func computeRowChecksum(snapshotTS keyspace.Timestamp, data []byte) uint32 {
	return crc32.Update(uint32(snapshotTS)^uint32(snapshotTS>>32), checksumTable, data)
}

func decodeBackupRows(snapshotTS keyspace.Timestamp, encodedRows [][]byte) ([]kv.Row, error) {
	if err := validateBatchSize("rows", len(encodedRows)); err != nil {
		return nil, err
	}
	rows := make([]kv.Row, len(encodedRows))
	for index, encoded := range encodedRows {
		size := len(encoded) - crc32.Size
		if size < 1 || binary.LittleEndian.Uint32(encoded[size:]) != computeRowChecksum(snapshotTS, encoded[:size]) {
			return nil, newInvalidError("rows[%d] is damaged, or is not from the backup of snapshot_ts %d", index, snapshotTS)
		}
		if encoded[0] != backupFormatVersion {
			return nil, newInvalidError("rows[%d] has format version %d; this program reads version %d", index, encoded[0], backupFormatVersion)
		}
		var isValid bool
		if rows[index], isValid = decodeBackupRow(snapshotTS, encoded[1:size]); !isValid {
			return nil, newInvalidError("rows[%d] is malformed", index)
		}
	}
	return rows, nil
}

func decodeBackupRow(snapshotTS keyspace.Timestamp, data []byte) (row kv.Row, isValid bool) {
	reader := wire.NewReader(data)
	row = kv.Row{Kind: kv.RowKind(reader.Byte()), Key: reader.Bytes()}
	switch row.Kind {
	case kv.RowCounter:
		row.Counter = reader.Varint()
	case kv.RowValue:
		row.CommitTS, row.Value = keyspace.Timestamp(reader.Uint64()), reader.Rest()
		if row.CommitTS == 0 || row.CommitTS > snapshotTS {
			reader.Fail()
		}
	case kv.RowFence:
		row.Value = reader.Rest()
	default:
		reader.Fail()
	}
	if reader.Err() != nil || reader.Len() > 0 || len(row.Key) <= keyspace.PrefixSize {
		return kv.Row{}, false
	}
	table := keyspace.Table(row.Key[0])
	return row, Tables[0].ID <= table && table <= Tables[len(Tables)-1].ID
}
