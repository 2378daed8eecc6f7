package txn

import "github.com/jorvik-market/jorvik/internal/kv"

// FinishFunc is the Handler of a transaction whose failures are not recorded.
type FinishFunc func(Result)

// BuildFence records nothing.
func (FinishFunc) BuildFence(int, kv.Status) []byte { return nil }

// Finish calls f.
func (f FinishFunc) Finish(result Result) { f(result) }
