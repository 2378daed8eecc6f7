# Blocked, remounted and full destinations

**Problem.** The backup assumed that a request to its destination ends, that a path names one directory, and that a task's objects are where
the task put them. Six reports in `bugs/` show each assumption failing. `bug-one-blocked-mount-stops-continuous-backup.md` is the first.

## The rules

| Rule | Where | Replaces |
|---|---|---|
| A request ends with its context, or after 35 s without a step. A transfer gets 1 s more for each 32 KiB. | `objectstore/request.go` | The 2 minutes of some bucket requests, and no limit for the others |
| The header's check and the write go through one open directory. | `objectstore/pin.go` | One check by path for each task |
| A manifest is written only into a directory that has each of its objects, with its size. | `continuous/manifest_task.go` | Nothing |
| The coordinator avoids a server for 30 s after a failure, for every window and for the manifests. | `continuous/dispatcher.go` | A rotation that each window began anew |
| A write has 3 times the longest recent one, and at least 2 s, or 10 s in a base. A timeout after all candidates have failed doubles that. | the same | Nothing |
| A task retries a write under its name for as long as it has already worked, up to a minute. If it then fails, it deletes its objects. | `continuous/capture_task.go` | A repeat of the whole shard under new names |

## Options

- **One timeout in the store.** It must suit 8 MiB on a slow link, so it cannot also keep the lag below 10 s. Hence the second, adaptive one,
  which runs on the loop's clock and only cancels the context.
- **Hedging**, that is a second task on another replica after 2 s, needs no timeout and never loses work. But a link that is slow for all would carry up to three
  times the bytes, exactly when it has none to spare. Not built.
- **Keeping a failed task until its destination has space** cannot tell a full volume from one broken mount, and holds a view of the store
  meanwhile. Deleting is simpler, and frees the space for the windows of changes. A server without the permission to delete logs that, and
  the retries under one name keep its garbage small. The cost: while the volume is too small, the base is written and deleted again and again.
- **Object names that follow from the range** would let a retry overwrite its garbage. Rejected: two replicas divide a range differently,
  so a late write would damage a listed object.
- **`os.Root`** refuses a symbolic link that leaves the root, which a `data` directory on another volume is. The pin uses a descriptor's path, and counts its
  references: a descriptor that is closed beneath an abandoned call could name another directory when that call continues.
- **Handing over the metadata leadership** when its server lacks the destination would pause orders, and placement might move it back. Manifests are tasks instead.

The pin alone fixes the remount, and the check of objects alone nearly does: an unmount between that check and the manifest would still hide the manifest.
The check also covers a server that has mounted a copy of the destination, which has the right header.

Each write has its own temporary name. With one `NAME.tmp`, an abandoned write that continues could rename another's unfinished file.

## Costs and limits

- One more read of the header for each object after a task's first, and for each manifest one `stat` an object, or one listing of a bucket. None is on the path of an order.
- A blocked system call keeps its thread and its object. After 32 for one URL, a process refuses requests to it until one returns. If the mount never returns, that process needs a restart, and its error says so.
- A manifest of more than 4,096 objects, that is of a large base, is written only by the metadata leader. While that server lacks the destination, the base waits, and the windows continue.
- `retryingStore` stays. It repeats a restore's reads at once, also in the simulation, whose store has no clock.
