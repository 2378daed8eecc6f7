// Package verify records every call that a mix of clients makes to a cluster, and checks the
// record against each promise of the public API. It knows nothing of the implementation.
//
// Recording ends by resolving every order and adjustment, and reading every key at one final
// snapshot. The order records in that snapshot and the results of the adjustments give every commit
// with its timestamp. Replaying them in timestamp order yields the only correct content of every
// earlier snapshot, so each read is compared exactly, not against bounds.
//
// A call is timed on one monotonic clock, from before its send to after its reply. A call with an
// unknown result may take effect at any later time. A refused call may never take effect.
package verify
