package kv

// ResidencyFunc reports whether the latest row of a key stays in every replica's memory, so that no
// prewrite or read of it needs the disk. value is nil for a counter. If the function accepts any
// value of a key, it must accept nil. It must refuse the keys that InsertDependent writes.
type ResidencyFunc func(key, value []byte) bool
