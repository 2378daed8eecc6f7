# Review of the code against its libraries

Each assumption below was compared with the library's source in the module cache, independently of
the work on the code. It was a reading, except where a measurement is named.

## Mismatches

| Library | Assumption | What the source does | Result |
|---|---|---|---|
| raft | A campaign is cheap. | `hup` first scans every entry between the applied and the committed index for membership changes. During a replay, each election timeout read the whole backlog from the disk. | Fixed: a replica does not campaign while it replays. [fault-tests.md](fault-tests.md) has the figures. |
| raft | An entry applies once a majority has it. | With `AsyncStorageWrites`, `maxAppliableIndex` also waits for the local disk. A leader with a slow disk slowed every order. | Fixed: it hands over when its disk trails the followers'. |
| raft | A `ReadIndex` context is never reused. | The round number restarts in each term, and `reset` keeps `pendingReadIndexMessages`. An old request could confirm a new term's rounds. | Safe, because no round starts before the term's first entry has applied. The comment now says so. |
| gRPC | `RESOURCE_EXHAUSTED` means that the call placed nothing. | `RecvMsg` ends a stream with that status for an oversized message, while earlier orders of the stream still commit. | The Go client was right. The API page now says that a stream's status decides none of its orders. |
| gRPC | Keepalive is independent of the wall clock. | It compares `UnixNano` values. After a client's clock went back, it closed its healthy connections once. | Not fixed: the orders are unknown and retried. Listed in the guarantees. |
| gRPC | The server sets `TCP_USER_TIMEOUT`. | Only on a `*net.TCPConn`, which the gateway's connection limiter wraps. | Fixed: the gateway sets it, to 20 s (`TestGRPCConnectionsHaveUserTimeout`). Before, the keepalive ping dropped a dead client after 80 s. |

None of them gave a wrong answer.

## go.etcd.io/raft/v3 v3.7.0

| Obligation or assumption | How the code meets it |
|---|---|
| Never call `Advance`; process local messages in order. | One log queue and one apply queue per replica. `appendToLog` delivers responses after all earlier writes. |
| Responses follow durable writes, also when the write is empty. | They queue behind any pending write. A lone `MsgStorageAppendResp` is dropped, which is safe: it repeats the one in flight, and a new term always has `MustSync`. |
| `MsgVote` leaves only after the term is durable. | It joins the responses of the append message, which `Ready` puts after it. |
| `MustSync` is honoured. | The log syncs for entries and for a changed term or vote. |
| An append at index i discards later entries. | `Group.putEntry`. |
| The stored commit index is within the log, and at least `Config.Applied`. | It is written atomically with its entries, and `startRaft` raises it to the checkpoint. |
| A restart does not return to a membership two changes old. | Every append carries the commit index, and applying a change syncs it. |
| `Storage.Term` returns exactly `ErrCompacted` or `ErrUnavailable`, and knows the entry before the first. | `Group.Term`, from memory. |
| `Storage.Entries` may fail only for a follower's append. | A cache miss is `ErrCompacted` there. `Ready`, `MsgHup` and `MsgTimeoutNow`, the other readers, may read the disk. |
| A short result of `Entries` is allowed. | `slice` returns it without adding unstable entries. |
| `ReportSnapshot` follows each `MsgSnap`; installation is ordered with applies. | Raft never sends one, because `Snapshot` is always unavailable. Installation discards the `RawNode` and its queues. |
| A proposal can be dropped, and a later one accepted. | After a drop the leader proposes nothing until its log has applied. Forwarding is off. |
| A membership change can silently become an empty entry. | It is proposed only once the previous one and the term's first entry have applied. A dropped one leaves `pendingConfIndex` set, so the leader steps down. |
| `ApplyConfChange` is called for each change. | Yes. Split and checkpoint commands use the entry type without it, which only affects `pendingConfIndex`. |
| `ReadIndex` can be lost, and its queue is unbounded. | Four rounds are in flight, plus one for each retry until the leader steps down. The codec keeps the context. |
| A single voter answers `ReadIndex` before its first commit. | It serves only after that entry has applied. There are no leases. |
| A heartbeat's commit index is trusted without a comparison. | Coalesced heartbeats send the minimum of match and commit. `checkHeartbeatCommit` guards a disk that lost entries. |
| Raft needs no ticks. | The code supplies what they would do: `MsgHup`, `MsgBeat`, `MsgCheckQuorum` and the end of a transfer. Two quorum checks in a row always depose the leader of more than one voter. |
| `TransferLeader` to the leader itself cancels a transfer. | It aborts before it returns. |
| IDs are non-zero and never reused. | `NextReplicaID` only grows. |
| The unsafe defaults are overridden. | Pre-vote, step-down on removal, and limits on uncommitted and in-flight bytes are set. |
| `RawNode` is not thread-safe, and entries are shared. | One loop owns it. The log caches entries and never changes them. |

## github.com/cockroachdb/pebble/v2 v2.1.7

Only `vfs` is imported, so the obligations about the WAL, ingestion, excision, `SingleDelete`,
iterators and write stalls do not apply.

| Assumption | Source |
|---|---|
| `SyncData` is `fdatasync`, and syncing the result of `OpenDir` syncs the directory. | True. Each create and rename that must survive is followed by the latter. |
| `Create` does not damage a hard link of an older file. | It unlinks and recreates; it does not truncate. |
| `OpenReadWrite` creates a missing file and keeps an existing one. | True. |
| `SyncTo` bounds dirty pages and promises no durability. | It waits for earlier writeback and starts the rest; off ext4 it is a full sync. Its errors are handled, which matters because it consumes them. `SyncData` ends each segment. |
| `Lock` excludes other processes and this one. | An `fcntl` lock and a map. A held lock gives an error that is no `PathError`, as the message assumes. |
| Errors work with `errors.Is`. | They are wrapped with a stack only. |
| `MemFS.CrashClone` (tests only) may run beside any operation. | False. `Link`, `Lock` and `ReuseForWrite` read-lock the clone lock twice, and can deadlock with it. The power loss test guards `Link`, and calls neither of the others. |
| `Write` may change its argument. | The store discards the buffer afterwards, and the other callers use `WriteAt`. |

## google.golang.org/grpc v1.85.0

| Assumption | Source |
|---|---|
| A message may be reused once `SendMsg` returns. | It is encoded first. A stats handler or tracing would keep it, and none is installed. |
| A decoded message does not alias the pooled buffer. | The generated decoders copy, and the batch decoder copies the message once. |
| One goroutine may receive while another sends. | True. After the handler returns, `RecvMsg` fails. |
| A call without a peer was never sent. | The peer is set exactly if the last attempt had a stream. An earlier attempt is repeated only if the server did not process it. |
| gRPC does not repeat a processed call. | No retry policy is configured. |
| The client's pings are allowed. | Every 10 s, against a minimum of 1 s. |
| The tap handler refuses a call before its message is read. | True, with the handler's status. |
| `Stop` ends a `GracefulStop` that is waiting for connections. | True. |

## `os.Root` for the pinned data directory

`durable.PinnedFS` reaches files through `/proc/self/fd`, and `os.Root` offers the same operations relative to a
descriptor. It was not adopted, for two reasons:

- It refuses a symbolic link that leaves the root ("path escapes from parent"). A directory whose `store` is a link to
  another volume opens today, and would no longer. `TestSymbolicLinkToAnotherVolumeIsFollowed` keeps that case.
- `vfs` cannot wrap an `*os.File`. The adapter would repeat its `fdatasync`, `readahead`, `sync_file_range` and `statfs`
  for each system, which is more code than the rewriting of paths that it replaces.

## `RENAME_NOREPLACE` for a backup's file

`cli` publishes a file without replacing another by a hard link, or by a reserved name where there are none. One `renameat2` would do that on a local Linux file system.
It was not adopted: rename(2) says that the flag needs the file system's support, and it does not exist on other systems, so both present cases would remain beside it.
