package tso

import (
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// MaxCount is the largest number of timestamps in one request.
const MaxCount = 1 << 24

type request struct {
	clusterID, id, count uint64
}

type reply struct {
	id    uint64
	first keyspace.Timestamp
}

func encodeRequest(r request) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 24), r.clusterID), r.id), r.count)
}

func decodeRequest(message []byte) (request, error) {
	reader := wire.NewReader(message)
	r := request{clusterID: reader.Uint64(), id: reader.Uint64(), count: reader.Uint64()}
	if r.count == 0 || r.count > MaxCount {
		reader.Fail()
	}
	return r, reader.Err()
}

func encodeReply(r reply) []byte {
	return wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 16), r.id), r.first)
}

func decodeReply(message []byte) (reply, error) {
	reader := wire.NewReader(message)
	r := reply{id: reader.Uint64(), first: keyspace.Timestamp(reader.Uint64())}
	return r, reader.Err()
}
