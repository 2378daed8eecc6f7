package mvcc

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// newGarbageFilter returns a filter that keeps what reads at or above safePoint
// need (S13). It is correct on any subset of a key's cells, because it drops a
// version or a counter cell only after it has kept a newer one. A malformed cell
// covers no other, and is left for a read to report.
func newGarbageFilter(safePoint keyspace.Timestamp) storage.Filter {
	var key []byte
	var isCovered bool
	return func(cell storage.Cell) ([]byte, bool) {
		if !bytes.Equal(key, cell.Key) {
			key, isCovered = append(key[:0], cell.Key...), false
		}
		wasCovered := isCovered
		switch getCellKind(cell) {
		case cellVersion:
			if _, _, err := decodeVersion(cell); err == nil {
				isCovered = isCovered || keyspace.Timestamp(cell.Version) <= safePoint
				return cell.Value, !wasCovered
			}
		case cellCounter:
			if state, deltas := decodeCounter(cell.Value); deltas.Err() == nil {
				if isCovered = true; state.maxCommitTS <= safePoint {
					// The header already holds the sum, and no read undoes these deltas.
					return cell.Value[:len(cell.Value)-deltas.Len()], !wasCovered
				}
			}
		case cellRollback:
			return cell.Value, keyspace.Timestamp(cell.Version) >= safePoint
		}
		return cell.Value, true
	}
}
