package kv

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// CommitReport names a log entry with which a shard has acknowledged a router's writes. It
// tells replicas without a leader of a commit that all of their disks may lack (R4).
type CommitReport struct{ Term, Index uint64 }

func (r CommitReport) appendEntry(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(buffer, r.Term), r.Index)
}

func readCommitReport(reader *wire.Reader) CommitReport {
	return CommitReport{Term: reader.Uvarint(), Index: reader.Uvarint()}
}

// Append appends the report as the only command of a batch for the shard that holds position. It is an
// OpGetStatistics that needs no reply, so a leader of any release answers it as it answers a probe.
func (r CommitReport) Append(buffer []byte, position keyspace.Position) []byte {
	command := Command{ID: NoReply, Op: OpGetStatistics}
	command.Key, command.Value = position.Key(), r.appendEntry(nil)
	return command.Append(buffer)
}

// DecodeCommitReport returns the report in a batch's commands, if they are one.
func DecodeCommitReport(commands []byte) (report CommitReport, isFound bool) {
	var command Command
	if reader := wire.NewReader(commands); command.Decode(&reader) != nil || command.ID != NoReply || command.Op != OpGetStatistics {
		return report, false
	}
	reader := wire.NewReader(command.Value)
	report = readCommitReport(&reader)
	return report, reader.Err() == nil
}
