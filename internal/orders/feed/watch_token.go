package feed

import (
	"bytes"
	"encoding/base64"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// scannedPage is the number of rows in a page, and the End of its scan.
type scannedPage struct {
	rowCount int
	scanEnd  []byte
}

// listUnsentScans returns the scans of the pass, each from its first row that no response has had.
func (w *OrderWatch) listUnsentScans() []txn.ScanRequest {
	scans, rows := slices.Clone(w.scans), w.unsentRows
	for _, page := range slices.Backward(w.lastPages) {
		firstIndex := max(len(rows)-page.rowCount, 0)
		if firstIndex < len(rows) {
			scans = slices.DeleteFunc(scans, func(scan txn.ScanRequest) bool { return bytes.Equal(scan.End, page.scanEnd) })
			scans = append(scans, txn.ScanRequest{Start: rows[firstIndex].Key, End: page.scanEnd})
		}
		rows = rows[:firstIndex]
	}
	return scans
}

// encodeResumeToken returns the rest of the pass, or nothing between passes. The checksum binds it to the
// cluster, the cursor and the partition. A scan resumes at the first key of its position, which may repeat an order.
func (w *OrderWatch) encodeResumeToken() string {
	if w.passTS == 0 {
		return ""
	}
	token := wire.AppendUint64(nil, w.passTS)
	for _, scan := range w.listUnsentScans() {
		start := keyspace.GetPosition(scan.Start)
		token = wire.AppendUvarint(wire.AppendUvarint(token, start-w.partition.Start), keyspace.GetPosition(scan.End)-start)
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
	w.passTS, w.passStartedAt = keyspace.Timestamp(reader.Uint64()), w.feed.Runtime.Now()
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
