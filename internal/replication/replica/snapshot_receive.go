package replica

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
)

// downloadRetention is how long the files of an interrupted transfer wait for their sender's next one.
const downloadRetention = 5 * time.Minute

// incomingSnapshot is the newest transfer that this replica has seen.
type incomingSnapshot struct {
	id snapshot.TransferID
	// download is nil once the transfer has finished or was aborted.
	download *download
}

// download writes a snapshot beside the store, while Raft keeps running.
type download struct {
	*snapshot.Receiver
	*downloadedFiles
	sender keyspace.Replica
	// index and progressTime are those of the last chunk.
	index        uint64
	progressTime time.Duration
}

// downloadedFiles passes from a download to the next one from the same sender. It belongs to the running operation.
type downloadedFiles struct{ importer storage.Importer }

func (r *replica) receiveChunk(sender keyspace.Replica, chunk snapshot.Chunk) {
	if r.node == nil || chunk.Transfer.Term < r.term {
		return
	}
	if !r.histories.IsConsistent(sender.Address) {
		// Only a sender that has shown this replica's history may replace the store (S28). It repeats the chunk.
		r.requestMembership(sender)
		if chunk.Boundary == snapshot.EndsTransfer || chunk.Index <= r.commitIndex || r.histories.FindDivergence(sender.Address) != nil {
			return
		}
	}
	if chunk.Index <= r.commitIndex {
		r.acknowledgeSnapshot(sender, chunk.Transfer)
		return
	}
	if chunk.Transfer.IsAfter(r.incoming.id) && chunk.Sequence == 0 {
		r.startDownload(sender, chunk.Transfer)
	}
	d := r.incoming.download
	if d == nil || d.GetID() != chunk.Transfer {
		r.sendChunkAck(sender, snapshot.Ack{Transfer: chunk.Transfer, IsAborted: true})
		return
	}
	d.index, d.progressTime = chunk.Index, r.config.Runtime.Now()
	writable, isRepeated := d.AcceptChunk(chunk)
	if isRepeated {
		r.sendChunkAck(sender, d.BuildAck())
	}
	for _, next := range writable {
		r.writeChunk(d, next)
	}
}

// startDownload replaces the download. Another sender has other files, so its predecessor's are deleted.
func (r *replica) startDownload(sender keyspace.Replica, id snapshot.TransferID) {
	files := &downloadedFiles{}
	if former := r.incoming.download; former != nil && former.sender.ID == sender.ID {
		files = former.downloadedFiles
	} else {
		r.abortIncomingSnapshot()
	}
	r.incoming = incomingSnapshot{id, &download{Receiver: snapshot.NewReceiver(id), downloadedFiles: files, sender: sender}}
}

func (r *replica) sendChunkAck(sender keyspace.Replica, ack snapshot.Ack) {
	r.host.send(sender, snapshot.AppendAck(r.newMessage(kindChunkAck, sender.ID, 0), ack))
}

func (r *replica) writeChunk(d *download, chunk snapshot.Chunk) {
	r.operations.enqueue(func(finish func()) {
		if r.incoming.download != d {
			finish()
			return
		}
		var progress []byte
		r.runInBackground(func() (err error) {
			if d.importer == nil {
				if d.importer, err = r.config.Engine.Import(r.host.registry.GetStoreDirectory(r.shard, r.id), r.host.registry.GetStoreOwner(r.shard, r.id)); err != nil {
					d.importer = nil
					return err
				}
			}
			// An empty write would repeat the error of an earlier transfer's stream, which Restart discards.
			if len(chunk.Data) > 0 {
				_, err = d.importer.Write(chunk.Data)
			}
			if err == nil && chunk.Boundary == snapshot.EndsRound {
				progress = d.importer.Restart()
			}
			return err
		}, func(err error) {
			switch {
			case r.incoming.download != d:
			case err != nil:
				r.logger.Warn("cannot write a snapshot", "from", d.sender.Address, "error", err)
				r.recordSnapshotFailure(chunk.Index, err)
				r.abortIncomingSnapshot()
			case chunk.Boundary == snapshot.EndsTransfer:
				r.installSnapshot(d, chunk.Index, finish)
				return
			default:
				d.RecordWrite(progress)
				r.sendChunkAck(d.sender, d.BuildAck())
			}
			finish()
		})
	})
}

// installSnapshot replaces the store and restarts Raft from it. A snapshot is
// committed state, so this is safe in any term, and a crash at any point leaves
// one of the two stores, with which the next load aligns the log.
func (r *replica) installSnapshot(d *download, index uint64, finish func()) {
	if r.processReady(); r.incoming.download != d || index <= r.commitIndex {
		r.abortIncomingSnapshot()
		finish()
		return
	}
	r.incoming.download = nil
	r.replaceStore(func(string) error {
		if err := d.importer.Commit(); err != nil {
			d.importer.Abort()
			return fmt.Errorf("import the snapshot at index %d: %w", index, err)
		}
		return nil
	}, func(err error) {
		if err != nil {
			r.logger.Warn("cannot install a snapshot", "from", d.sender.Address, "error", err)
			r.recordSnapshotFailure(index, err)
		} else if r.node != nil {
			pathSnapshotInstalled.Record()
			r.logger.Info("installed a snapshot", "from", d.sender.Address, "index", index)
			r.acknowledgeSnapshot(d.sender, d.GetID())
		}
		finish()
	})
}

func (r *replica) acknowledgeSnapshot(sender keyspace.Replica, id snapshot.TransferID) {
	r.receiveRaftMessage(sender, newCommitProbe(sender.ID, id.Term))
}

// expireIncomingSnapshot deletes an interrupted download once the log has made it useless, or after downloadRetention.
func (r *replica) expireIncomingSnapshot() {
	d := r.incoming.download
	if d == nil {
		return
	}
	if idleTime := r.config.Runtime.Now() - d.progressTime; idleTime > downloadRetention || idleTime > r.config.ChangeTimeout && d.index <= r.commitIndex {
		r.abortIncomingSnapshot()
	}
}

func (r *replica) abortIncomingSnapshot() {
	d := r.incoming.download
	if d == nil {
		return
	}
	r.incoming.download = nil
	r.operations.enqueue(func(finish func()) {
		r.loop.Background(func() {
			if d.importer != nil {
				d.importer.Abort()
			}
		}, finish)
	})
}
