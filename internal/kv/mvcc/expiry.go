package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// expiryState bounds the expiries of a shard's pending keys. Both sides of a split inherit it.
type expiryState struct {
	// GetExpiry must be set before the first Apply, and must be the one of the store's engine.
	// If it is nil, no key expires.
	GetExpiry kv.ExpiryFunc
	// No pending key, present or future, has an expiry at or below expiryCursor.
	expiryCursor keyspace.Timestamp
	// No pending key has an expiry below minExpiry or above maxExpiry. The former spares the first
	// scan after a restore, which has no cursor, the settled keys.
	minExpiry, maxExpiry keyspace.Timestamp
}

// HasPendingExpiry reports whether a key may still fall due.
func (s *expiryState) HasPendingExpiry() bool { return s.maxExpiry > s.expiryCursor }

// getSettledExpiry returns an expiry at or below which no key is pending.
func (s *expiryState) getSettledExpiry() keyspace.Timestamp {
	return max(s.expiryCursor, max(s.minExpiry, 1)-1)
}

func (s *expiryState) observeExpiry(key, value []byte, commitTS keyspace.Timestamp) {
	if s.GetExpiry == nil {
		return
	}
	if expiry, isPending := s.GetExpiry(key, value, commitTS); isPending {
		if s.maxExpiry == 0 {
			s.minExpiry = expiry
		}
		s.minExpiry, s.maxExpiry = min(s.minExpiry, expiry), max(s.maxExpiry, expiry)
	}
}

// SetExpiryCursor raises the expiry cursor.
func (e *Evaluator) SetExpiryCursor(cursor keyspace.Timestamp) {
	e.getOpenEntry().addTimestamp(effectSetExpiryCursor, cursor)
}

// NewCellExpiryFunc returns the storage.Config.GetExpiry that corresponds to getExpiry.
func NewCellExpiryFunc(getExpiry kv.ExpiryFunc) storage.ExpiryFunc {
	return func(cell storage.Cell) uint64 {
		expiry, _ := getFieldsExpiry(getExpiry, cell.Key, cell.Version, cell.Value)
		return uint64(expiry)
	}
}

func getCellExpiry(getExpiry kv.ExpiryFunc, cell storage.Cell) (expiry keyspace.Timestamp, isPending bool) {
	return getFieldsExpiry(getExpiry, cell.Key, cell.Version, cell.Value)
}

func getFieldsExpiry(getExpiry kv.ExpiryFunc, key []byte, version uint64, value []byte) (expiry keyspace.Timestamp, isPending bool) {
	if getExpiry == nil || getValueKind(value) != cellVersion {
		return 0, false
	}
	return getExpiry(key, skipVarint(value[1:]), keyspace.Timestamp(version))
}

// isOutsideWindow reports whether a scan by expiry leaves out cell.
func (b *pageBuilder) isOutsideWindow(cell storage.Cell) bool {
	filter := &b.bounds.Filter
	expiry, _ := getCellExpiry(b.getExpiry, cell)
	if expiry > filter.ExpiresBy && (b.nextExpiry == 0 || expiry < b.nextExpiry) {
		b.nextExpiry = expiry
	}
	return expiry <= filter.ExpiresAfter || expiry > filter.ExpiresBy
}

// isSelected reports whether a finished row belongs to the page.
func (b *pageBuilder) isSelected() bool {
	if b.row.Kind == kv.RowValue && b.bounds.Filter.ExpiresBy != 0 && !b.bounds.Filter.IncludesFinished {
		_, isPending := b.getExpiry(b.row.Key, b.row.Value, b.row.CommitTS)
		return isPending
	}
	return b.row.Kind != kv.RowAbsent && (b.row.Kind != kv.RowFence || b.bounds.IncludeFences)
}
