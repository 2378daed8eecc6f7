package order

import (
	"encoding/base64"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/txn"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// encodeResumeToken returns the rest of the pass, or nothing between passes. The checksum binds it to the
// cluster, the cursor and the partition. A scan resumes at the first key of its position, which may repeat an order.
func (w *OrderWatch) encodeResumeToken() string {
	if w.passTS == 0 {
		return ""
	}
	token := wire.AppendUint64(nil, w.passTS)
	for _, scan := range w.scans {
		start := keyspace.GetPosition(scan.Start)
		token = wire.AppendUvarint(wire.AppendUvarint(token, start-w.partition.Start), keyspace.GetPosition(scan.End)-start)
	}
	scope := wire.AppendUint64(wire.AppendUint64(nil, w.service.Metadata.GetClusterID()), w.resolvedTS)
	scope = wire.AppendUint64(wire.AppendUint64(scope, w.partition.Start), w.partition.End)
	return base64.RawURLEncoding.EncodeToString(append(wire.AppendUint64(nil, xxhash.Sum64(append(scope, token...))), token...))
}

// resumePass continues the pass of token at a fresh snapshot, which has every change up to the pass's own too.
func (w *OrderWatch) resumePass(token string) error {
	data, err := base64.RawURLEncoding.DecodeString(token)
	reader := wire.NewReader(data)
	reader.Uint64() // The checksum, which encoding again verifies.
	w.passTS, w.passStartedAt, w.resumeToken = keyspace.Timestamp(reader.Uint64()), w.service.Runtime.Now(), token
	for reader.Len() > 0 {
		start := w.partition.Start + keyspace.Position(reader.Uvarint())
		end := start + keyspace.Position(reader.Uvarint())
		if !w.partition.Contains(start) || end <= start || end > w.partition.End {
			reader.Fail()
			break
		}
		w.scans = append(w.scans, txn.ScanRequest{Start: start.Key(), End: end.Key()})
	}
	if err != nil || reader.Err() != nil || len(w.scans) == 0 || w.passTS < w.resolvedTS || w.encodeResumeToken() != token {
		return status.Error(codes.OutOfRange, "resume_token is malformed, or is from another cluster, after_ts or partition")
	}
	return nil
}
