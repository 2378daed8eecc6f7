package tso

import (
	"time"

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
	isFromServer         bool
	batches              []batchQuery
}

type batchQuery struct {
	id         keyspace.Timestamp
	isRecovery bool
}

type reply struct {
	id    uint64
	first keyspace.Timestamp
	// requestInterval is the least time between the client's later requests.
	requestInterval time.Duration
	// maxLag bounds how far the date of first trails synchronized clocks.
	maxLag time.Duration
	// batchTimestamps answers request.batches.
	batchTimestamps []keyspace.Timestamp
}

func appendFlag(message []byte, isSet bool) []byte {
	if isSet {
		return append(message, 1)
	}
	return append(message, 0)
}

func readFlag(reader *wire.Reader) (isSet bool) {
	flag := reader.Byte()
	if flag > 1 {
		reader.Fail()
	}
	return flag == 1
}

func encodeRequest(r request) []byte {
	message := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 25+9*len(r.batches)), r.clusterID), r.id), r.count)
	message = appendFlag(message, r.isFromServer)
	for _, query := range r.batches {
		message = appendFlag(wire.AppendUint64(message, query.id), query.isRecovery)
	}
	return message
}

func decodeRequest(message []byte) (request, error) {
	reader := wire.NewReader(message)
	r := request{clusterID: reader.Uint64(), id: reader.Uint64(), count: reader.Uint64(), isFromServer: readFlag(&reader)}
	for reader.Len() > 0 {
		query := batchQuery{id: keyspace.Timestamp(reader.Uint64()), isRecovery: readFlag(&reader)}
		if r.batches = append(r.batches, query); len(r.batches) > maxBatchQueries {
			reader.Fail()
		}
	}
	if r.count == 0 && len(r.batches) == 0 || r.count > MaxCount {
		reader.Fail()
	}
	return r, reader.Err()
}

func encodeReply(r reply) []byte {
	message := wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 32+8*len(r.batchTimestamps)), r.id), r.first)
	message = wire.AppendUint64(wire.AppendUvarint(message, uint64(r.requestInterval)), uint64(r.maxLag))
	for _, batchTS := range r.batchTimestamps {
		message = wire.AppendUint64(message, batchTS)
	}
	return message
}

func decodeReply(message []byte) (reply, error) {
	reader := wire.NewReader(message)
	r := reply{id: reader.Uint64(), first: keyspace.Timestamp(reader.Uint64())}
	r.requestInterval = time.Duration(min(reader.Uvarint(), uint64(maxRequestInterval)))
	r.maxLag = time.Duration(reader.Uint64())
	for reader.Len() > 0 {
		r.batchTimestamps = append(r.batchTimestamps, keyspace.Timestamp(reader.Uint64()))
	}
	return r, reader.Err()
}
