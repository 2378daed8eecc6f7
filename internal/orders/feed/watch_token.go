package feed

import (
	"encoding/base64"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// encodeResumeToken returns the rest of the first pass. The checksum binds it to the
// cluster, the cursor and the partition. A scan resumes at the first key of its position, which may repeat an order.
func (w *OrderWatch) encodeResumeToken() string {
	token := wire.AppendUint64(nil, w.passes[0].endTS)
	for _, each := range w.passes[0].ranges {
		if unsent := each.unsent; unsent.Start < unsent.End {
			token = wire.AppendUvarint(wire.AppendUvarint(token, unsent.Start-w.partition.Start), unsent.End-unsent.Start)
		}
	}
	scope := wire.AppendUint64(wire.AppendUint64(nil, w.feed.Metadata.GetClusterID()), w.resolvedTS)
	scope = wire.AppendUint64(wire.AppendUint64(scope, w.partition.Start), w.partition.End)
	return base64.RawURLEncoding.EncodeToString(append(wire.AppendUint64(nil, xxhash.Sum64(append(scope, token...))), token...))
}

// resumePass continues the pass of token at a fresh snapshot, which has every change up to the pass's own too.
func (w *OrderWatch) resumePass(token string) error {
	data, err := base64.RawURLEncoding.DecodeString(token)
	reader := wire.NewReader(data)
	reader.Uint64() // The checksum, which encoding again verifies.
	endTS := keyspace.Timestamp(reader.Uint64())
	var ranges []keyspace.Range
	for reader.Len() > 0 {
		start := w.partition.Start + keyspace.Position(reader.Uvarint())
		end := start + keyspace.Position(reader.Uvarint())
		if !w.partition.Contains(start) || end <= start || end > w.partition.End {
			reader.Fail()
			break
		}
		ranges = append(ranges, keyspace.Range{Start: start, End: end})
	}
	w.passes = []*pass{w.newPass(w.resolvedTS, endTS, ranges)}
	if err != nil || reader.Err() != nil || len(ranges) == 0 || endTS < w.resolvedTS || w.encodeResumeToken() != token {
		return status.Error(codes.OutOfRange, "resume_token is malformed, or is from another cluster, after_ts or partition")
	}
	return nil
}
