package tso

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

const (
	// MaxCount is the largest number of timestamps in one request.
	MaxCount = 1 << 24
	// maxBatchQueries is the largest number of batches in one request.
	maxBatchQueries = 1 << 10
)

type request struct {
	clusterID, id, count uint64
	batches              []batchQuery
}

type batchQuery struct {
	id         keyspace.Timestamp
	isRecovery bool
}

type reply struct {
	id    uint64
	first keyspace.Timestamp
	// batchTimestamps answers request.batches.
	batchTimestamps []keyspace.Timestamp
}

func encodeRequest(r request) []byte {
	message := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 24+9*len(r.batches)), r.clusterID), r.id), r.count)
	for _, query := range r.batches {
		var recoveryFlag byte
		if query.isRecovery {
			recoveryFlag = 1
		}
		message = append(wire.AppendUint64(message, query.id), recoveryFlag)
	}
	return message
}

func decodeRequest(message []byte) (request, error) {
	reader := wire.NewReader(message)
	r := request{clusterID: reader.Uint64(), id: reader.Uint64(), count: reader.Uint64()}
	for reader.Len() > 0 {
		id, recoveryFlag := keyspace.Timestamp(reader.Uint64()), reader.Byte()
		if r.batches = append(r.batches, batchQuery{id: id, isRecovery: recoveryFlag == 1}); recoveryFlag > 1 || len(r.batches) > maxBatchQueries {
			reader.Fail()
		}
	}
	if r.count == 0 && len(r.batches) == 0 || r.count > MaxCount {
		reader.Fail()
	}
	return r, reader.Err()
}

func encodeReply(r reply) []byte {
	message := wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 16+8*len(r.batchTimestamps)), r.id), r.first)
	for _, batchTS := range r.batchTimestamps {
		message = wire.AppendUint64(message, batchTS)
	}
	return message
}

func decodeReply(message []byte) (reply, error) {
	reader := wire.NewReader(message)
	r := reply{id: reader.Uint64(), first: keyspace.Timestamp(reader.Uint64())}
	for reader.Len() > 0 {
		r.batchTimestamps = append(r.batchTimestamps, keyspace.Timestamp(reader.Uint64()))
	}
	return r, reader.Err()
}
