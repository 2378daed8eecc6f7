package replica

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// incomingSnapshot is the newest transfer that this replica has seen.
type incomingSnapshot struct {
	id transferID
	// download is nil once the transfer has finished or was aborted.
	download *download
}

// download writes a snapshot beside the store, while Raft keeps running.
type download struct {
	id     transferID
	sender keyspace.Replica
	// importer belongs to the running operation.
	importer storage.Importer
	// early holds the chunks that arrived before chunk number queuedCount.
	early                     map[uint64]snapshotChunk
	queuedCount, writtenCount uint64
	progressTime              time.Duration
	// progress is snapshotAck.progress.
	progress []byte
}

func (d *download) newAck() snapshotAck {
	return snapshotAck{transfer: d.id, chunkCount: d.writtenCount, progress: d.progress}
}

func (r *replica) receiveChunk(sender keyspace.Replica, chunk snapshotChunk) {
	if r.node == nil || chunk.transfer.term < r.term {
		return
	}
	if !r.histories.IsConsistent(sender.Address) {
		// Only a sender that has shown this replica's history may replace the store (S28). It repeats the chunk.
		if r.requestMembership(sender); chunk.isLast || chunk.index <= r.commitIndex || r.histories.FindDivergence(sender.Address) != nil {
			return
		}
	}
	if chunk.index <= r.commitIndex {
		r.acknowledgeSnapshot(sender, chunk.transfer)
		return
	}
	if chunk.transfer.isAfter(r.incoming.id) && chunk.sequence < snapshotWindow {
		r.abortIncomingSnapshot()
		r.incoming = incomingSnapshot{chunk.transfer, &download{id: chunk.transfer, sender: sender, early: map[uint64]snapshotChunk{}}}
	}
	d := r.incoming.download
	if d == nil || d.id != chunk.transfer {
		r.sendChunkAck(sender, snapshotAck{transfer: chunk.transfer, isAborted: true})
		return
	}
	d.progressTime = r.config.Runtime.Now()
	if chunk.sequence < d.queuedCount {
		r.sendChunkAck(sender, d.newAck())
	} else if chunk.sequence < d.writtenCount+snapshotWindow {
		d.early[chunk.sequence] = chunk
	}
	for next, exists := d.early[d.queuedCount]; exists; next, exists = d.early[d.queuedCount] {
		delete(d.early, d.queuedCount)
		d.queuedCount++
		r.writeChunk(d, next)
	}
}

func (r *replica) sendChunkAck(sender keyspace.Replica, ack snapshotAck) {
	r.host.send(sender, appendChunkAck(r.newMessage(kindChunkAck, sender.ID, 0), ack))
}

func (r *replica) writeChunk(d *download, chunk snapshotChunk) {
	r.operations.enqueue(func(finish func()) {
		if r.incoming.download != d {
			finish()
			return
		}
		var progress []byte
		r.runInBackground(func() (err error) {
			if d.importer == nil {
				if d.importer, err = r.config.Engine.Import(r.host.getStoreDirectory(r.shard, r.id), r.host.getStoreOwner(r.shard, r.id)); err != nil {
					d.importer = nil
					return err
				}
			}
			if _, err = d.importer.Write(chunk.data); err == nil && chunk.endsRound {
				progress = d.importer.Restart()
			}
			return err
		}, func(err error) {
			switch {
			case r.incoming.download != d:
			case err != nil:
				r.logger.Warn("cannot write a snapshot", "from", d.sender.Address, "error", err)
				r.recordSnapshotFailure(chunk.index, err)
				r.abortIncomingSnapshot()
			case chunk.isLast:
				r.installSnapshot(d, chunk.index, finish)
				return
			default:
				d.writtenCount, d.progress = d.writtenCount+1, progress
				r.sendChunkAck(d.sender, d.newAck())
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
			r.acknowledgeSnapshot(d.sender, d.id)
		}
		finish()
	})
}

func (r *replica) acknowledgeSnapshot(sender keyspace.Replica, id transferID) {
	r.receiveRaftMessage(sender, newCommitProbe(sender.ID, id.term))
}

func (r *replica) expireIncomingSnapshot() {
	if d := r.incoming.download; d != nil && r.config.Runtime.Now()-d.progressTime > r.config.ChangeTimeout {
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
