// Package peer keeps a node's sessions with the processes of the other nodes. It tells which process runs at an
// address, whether that is live and fit to lead, and whether this process has been resumed from a machine image (S29).
// It knows nothing of Raft groups: their part of a heartbeat is an opaque payload.
//
// # Invariants
//
//   - A message is sent to one process, and is dropped by any other.
//   - Once a peer's new process has proved to be the newest, no message of its predecessor is delivered (S15).
//     Config.OnNewProcess runs after the last such delivery, and before the first one of the new process.
//   - Time is counted in the ticks of a Clock, so a pause of this process makes no peer look silent.
//
// Sessions is safe for concurrent use, and has no loop of its own. It sends nothing while it holds its mutex.
package peer
