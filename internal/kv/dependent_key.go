package kv

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// An Add that has a Value also writes that to a dependent key, as an InsertDependent would. The key is the
// counter's, DependentTag and the identifier in the primary key. The counter's lock stands for its lock too.

// DependentTag ends the counter's part of a dependent key.
const DependentTag = 3

// AppendDependentKey appends the key that an Add of counterKey writes in the transaction of primary.
func AppendDependentKey(buffer, counterKey, primary []byte) []byte {
	return append(append(append(buffer, counterKey...), DependentTag), primary[keyspace.PrefixSize:]...)
}

// FindCounterKey returns the counter whose Add may write key, or nil.
func FindCounterKey(key []byte) []byte {
	if index := bytes.IndexByte(key[keyspace.PrefixSize:], DependentTag); index >= 0 {
		return key[:keyspace.PrefixSize+index]
	}
	return nil
}

// HasDependentKey reports whether the mutation writes a dependent key.
func (m *Mutation) HasDependentKey() bool { return m.Kind == Add && len(m.Value) > 0 }

// hasValidValue reports whether a delta has either no Value, or a dependent key that FindCounterKey maps back to Key.
func (l *Lock) hasValidValue() bool {
	return len(l.Value) == 0 || l.Kind == Add && len(l.Primary) > 0 && FindCounterKey(l.Key) == nil &&
		len(l.Key)+1+len(l.Primary)-keyspace.PrefixSize <= MaxKeySize
}

// WritesKeyIn reports whether the lock's commit writes a key that is at least start and below end.
func (l *Lock) WritesKeyIn(start, end []byte) bool {
	isInRange := func(key []byte) bool { return bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0 }
	var buffer [128]byte
	return isInRange(l.Key) || l.HasDependentKey() && isInRange(AppendDependentKey(buffer[:0], l.Key, l.Primary))
}

// WritesKey reports whether the lock's commit writes key.
func (l *Lock) WritesKey(key []byte) bool {
	var buffer [128]byte
	return bytes.Equal(l.Key, key) || l.HasDependentKey() && bytes.Equal(AppendDependentKey(buffer[:0], l.Key, l.Primary), key)
}
