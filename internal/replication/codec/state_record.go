package codec

import (
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// FormatVersion is the first byte of a state record and of a command.
const FormatVersion = 1

func readFormatVersion(reader *wire.Reader) {
	if reader.Byte() != FormatVersion {
		reader.Fail()
	}
}

func AppendMembership(buffer []byte, m recovery.Membership) []byte {
	return wire.AppendUint64(AppendEntryID(AppendDescriptor(buffer, m.Descriptor), m.Entry), m.NamedProcess)
}

func ReadMembership(reader *wire.Reader) recovery.Membership {
	return recovery.Membership{Descriptor: ReadDescriptor(reader), Entry: ReadEntryID(reader), NamedProcess: recovery.ProcessID(reader.Uint64())}
}

// StateRecord is a store's state record. It is the same on every member, so a
// snapshot carries it unchanged.
type StateRecord struct {
	Applied      raftlog.EntryID
	Membership   recovery.Membership
	MachineState []byte
	// History ends at applied. It is zero in a record of FormatVersion.
	History recovery.History
}

func AppendHistory(buffer []byte, h recovery.History) []byte {
	return wire.AppendBool(AppendList(AppendEntryID(buffer, h.Start), h.TermEnds, AppendEntryID), h.IsTrimmed)
}

func ReadHistory(reader *wire.Reader) recovery.History {
	return recovery.History{Log: recovery.Log{Start: ReadEntryID(reader), TermEnds: ReadList(reader, ReadEntryID)}, IsTrimmed: reader.Byte() != 0}
}

// historyVersion starts a state record or a registration that has a history. The record of the earlier version follows that.
const historyVersion = 3

func appendHistoryPrefix(buffer []byte, history recovery.History) []byte {
	if history.GetLast().Index == 0 {
		return buffer
	}
	return AppendHistory(append(buffer, historyVersion), history)
}

// readHistoryPrefix also returns the version of the record that follows.
func readHistoryPrefix(reader *wire.Reader) (history recovery.History, version byte) {
	if version = reader.Byte(); version != historyVersion {
		return history, version
	}
	if history = ReadHistory(reader); history.GetLast().Index == 0 {
		reader.Fail()
	}
	return history, reader.Byte()
}

func (s StateRecord) GetHistory() recovery.History {
	if s.History.GetLast() != s.Applied {
		return recovery.History{Log: recovery.Log{Start: s.Applied}}
	}
	return s.History
}

func (s StateRecord) Encode() []byte {
	buffer := append(appendHistoryPrefix(make([]byte, 0, 256+len(s.MachineState)), s.History), FormatVersion)
	return append(AppendMembership(AppendEntryID(buffer, s.Applied), s.Membership), s.MachineState...)
}

func ReadStateRecord(reader *wire.Reader) StateRecord {
	history, version := readHistoryPrefix(reader)
	if version != FormatVersion {
		reader.Fail()
	}
	return StateRecord{ReadEntryID(reader), ReadMembership(reader), reader.Rest(), history}
}
