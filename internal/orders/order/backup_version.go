package order

import (
	"encoding/binary"
	"hash/crc32"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxRowVersion is the highest result of getRowVersion.
const maxRowVersion = keyspace.ClusterVersion2

// getRowVersion returns the lowest version whose servers and gateways read row correctly. Every change
// of a stored row needs a case here.
func getRowVersion(row kv.Row) keyspace.ClusterVersion {
	if !kv.IsValidKey(row.Key) || len(row.Value) == 0 {
		return keyspace.ClusterVersion1
	}
	var needsVersion2 bool
	_, tag, _ := splitKey(row.Key)
	switch table := keyspace.Table(row.Key[0]); {
	case row.Kind == kv.RowCounter: // Its value is a gate.
		needsVersion2 = true
	case table == TableOrder && row.Kind == kv.RowFence:
		needsVersion2 = jorvikv1.RejectReason(row.Value[0]) >= jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE
	case table == TableOrder, table == TableShopper && tag == tagHold: // An order's flags lie above its state.
		needsVersion2 = jorvikv1.OrderState(row.Value[0]) >= stateExpired
	case table == TableAdjustment:
		needsVersion2 = tag == tagRefund
	}
	if needsVersion2 {
		return keyspace.ClusterVersion2
	}
	return keyspace.ClusterVersion1
}

// GetBackupRowVersion returns the gateway version that a row of the backup at snapshotTS needs. That
// follows from its contents, because release 838b2c3 marked every row as version 1.
func GetBackupRowVersion(snapshotTS keyspace.Timestamp, encoded []byte) (keyspace.ClusterVersion, error) {
	row, err := parseBackupRow(snapshotTS, encoded)
	return getRowVersion(row), err
}

// AdaptBackupRow marks a valid row, in place, as version 1 if gatewayVersion is below 3. Release 838b2c3
// reads the rows of version 2, but only with that mark.
func AdaptBackupRow(snapshotTS keyspace.Timestamp, encoded []byte, gatewayVersion keyspace.ClusterVersion) {
	if size := len(encoded) - crc32.Size; gatewayVersion < keyspace.ClusterVersion3 && encoded[0] == byte(keyspace.ClusterVersion2) && hasValidChecksum(snapshotTS, encoded) {
		encoded[0] = byte(keyspace.ClusterVersion1)
		binary.LittleEndian.PutUint32(encoded[size:], computeRowChecksum(snapshotTS, encoded[:size]))
	}
}
