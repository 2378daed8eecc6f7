package kv

import (
	"encoding/binary"
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// A command is a header of fixed fields, and a body that no attempt changes:
//
//	header = id:u64 start_ts:u64 op:u8 flags:u8 [commit_ts:u64] [batch_id:u64 leading_key_index] [priority:u64 retry_count:u8]
//	body   = EncodedMutation [expected:bytes]
//
// An operation without a mutation has the kind 0, and only CompareAndPut and SetGate have expected.
const commandHeaderSize = 18

// The flags of a command.
const (
	commandHasWaited byte = 1 << iota
	commandMayBeRepeat
	commandHasCommitTS
	commandHasBatch
	commandHasPriority
)

func encodeFlag(flag byte, isSet bool) byte {
	if isSet {
		return flag
	}
	return 0
}

// getDefaultPriority returns the Priority that a header leaves out.
func (c *Command) getDefaultPriority() keyspace.Timestamp {
	if c.Op.HasMutation() {
		return c.StartTS
	}
	return 0
}

// Append appends the command's encoding.
func (c *Command) Append(buffer []byte) []byte {
	switch {
	case c.Op.IsCommit():
		return AppendCommit(buffer, c.ID, c.Op, c.StartTS, c.CommitTS, c.HasWaited, c.Key)
	case c.Op.HasMutation():
		return c.AppendBody(AppendMutationHeader(buffer, c.ID, c.Op, &c.Attempt, c.MayBeRepeat), c.Primary)
	default:
		return AppendCall(buffer, c.ID, c.Op, c.StartTS, c.Key, c.Value)
	}
}

func appendHeader(buffer []byte, id RequestID, op Op, startTS keyspace.Timestamp, flags byte) []byte {
	return append(wire.AppendUint64(wire.AppendUint64(buffer, id), startTS), byte(op), flags)
}

// AppendMutationHeader appends the header of a prewrite or a check. The result of AppendBody must follow.
func AppendMutationHeader(buffer []byte, id RequestID, op Op, attempt *Attempt, mayBeRepeat bool) []byte {
	hasPriority := attempt.Priority != attempt.StartTS || attempt.RetryCount != 0
	flags := encodeFlag(commandMayBeRepeat, mayBeRepeat) | encodeFlag(commandHasBatch, attempt.BatchID != 0) |
		encodeFlag(commandHasPriority, hasPriority)
	if buffer = appendHeader(buffer, id, op, attempt.StartTS, flags); attempt.BatchID != 0 {
		buffer = wire.AppendUvarint(wire.AppendUint64(buffer, attempt.BatchID), uint64(attempt.LeadingKeyIndex))
	}
	if hasPriority {
		buffer = append(wire.AppendUint64(buffer, attempt.Priority), attempt.RetryCount)
	}
	return buffer
}

// OpenBatchID stands for the ID of a batch that other attempts may still join. SetBatchID replaces it before the send.
const OpenBatchID = ^keyspace.Timestamp(0)

// HasOpenBatch reports whether an encoded command has OpenBatchID.
func HasOpenBatch(command []byte) bool {
	return command[17]&commandHasBatch != 0 && binary.LittleEndian.Uint64(command[commandHeaderSize:]) == uint64(OpenBatchID)
}

// SetBatchID changes an encoded command that has OpenBatchID.
func SetBatchID(command []byte, batchID keyspace.Timestamp) {
	binary.LittleEndian.PutUint64(command[commandHeaderSize:], uint64(batchID))
}

// AppendCall appends a command that neither has a mutation nor commits.
func AppendCall(buffer []byte, id RequestID, op Op, startTS keyspace.Timestamp, key, value []byte) []byte {
	return appendKeyBody(appendHeader(buffer, id, op, startTS, 0), key, value)
}

// AppendBody appends the body of a command that has a mutation. It starts with the EncodedMutation.
func (m *Mutation) AppendBody(buffer, primary []byte) []byte {
	if buffer = m.AppendEncoded(buffer, primary); m.Kind.hasExpected() {
		return wire.AppendBytes(buffer, m.Expected)
	}
	return buffer
}

// appendKeyBody appends the body of a command that has no mutation.
func appendKeyBody(buffer, key, value []byte) []byte {
	key, value = key[:min(len(key), MaxKeySize+1)], value[:min(len(value), MaxValueSize+1)]
	return append(append(wire.AppendUint64(buffer, packMutationHeader(0, len(key), len(value), 0)), key...), value...)
}

// GetEncodedOp returns the operation of an encoded command.
func GetEncodedOp(command []byte) Op { return Op(command[16]) }

// AppendCommit appends a command that commits the lock on key.
func AppendCommit(buffer []byte, id RequestID, op Op, startTS, commitTS keyspace.Timestamp, hasWaited bool, key []byte) []byte {
	buffer = appendHeader(buffer, id, op, startTS, commandHasCommitTS|encodeFlag(commandHasWaited, hasWaited))
	return appendKeyBody(wire.AppendUint64(buffer, commitTS), key, nil)
}

// ErrInvalidCommand reports a complete command with a field outside its limits.
// Its ID is valid, and so are the commands after it.
var ErrInvalidCommand = errors.New("a command has a field outside its limits")

// Decode replaces the command with the next one in reader, whose input it aliases.
// The error is ErrInvalidCommand, or wire.ErrMalformed if the command's end is unknown.
func (c *Command) Decode(reader *wire.Reader) error {
	c.decodeHeader(reader)
	if c.Encoded, c.Expected = ReadMutation(reader), nil; c.Encoded != nil && c.Encoded.GetKind().hasExpected() {
		c.Expected = reader.Bytes()
	}
	if err := reader.Err(); err != nil {
		return err
	}
	isValid := OpPrewrite <= c.Op && c.Op < opCount
	if c.Op.HasMutation() {
		isValid = c.SetMutation(c.Encoded) && isValid && (c.BatchID != 0) == (c.Op == OpPrewriteFast && len(c.Primary) == 0)
	} else {
		primary, isWellFormed := c.Encoded.Decode(&c.Mutation)
		c.Primary = nil
		isValid = isValid && isWellFormed && c.Encoded[0] == 0 && len(primary) == 0 && c.Attempt == Attempt{StartTS: c.StartTS} &&
			(!c.Op.IsCommitList() || CommitList(c.Value).isValid()) && (c.Op != OpRestoreList || RestoreList(c.Value).isValid())
	}
	if !isValid || !c.hasFieldsOfItsOp() {
		return ErrInvalidCommand
	}
	return nil
}

// hasFieldsOfItsOp reports whether a commit has a valid CommitTS, and no command has a field that Append would omit.
func (c *Command) hasFieldsOfItsOp() bool {
	if c.Op.IsCommit() {
		return c.CommitTS > c.StartTS && !c.MayBeRepeat && len(c.Value) == 0
	}
	return c.CommitTS == 0 && !c.HasWaited && (c.Op.HasMutation() || !c.MayBeRepeat) && (c.BatchID != 0 || c.LeadingKeyIndex == 0)
}

func (c *Command) decodeHeader(reader *wire.Reader) {
	header := reader.Take(commandHeaderSize)
	if header == nil {
		return
	}
	flags := header[17]
	c.ID, c.Op = RequestID(binary.LittleEndian.Uint64(header)), GetEncodedOp(header)
	c.Attempt = Attempt{StartTS: keyspace.Timestamp(binary.LittleEndian.Uint64(header[8:]))}
	c.Priority, c.CommitTS, c.IsPushed, c.QueuedAtSlot = c.getDefaultPriority(), 0, false, 0
	c.HasWaited, c.MayBeRepeat = flags&commandHasWaited != 0, flags&commandMayBeRepeat != 0
	if flags&commandHasCommitTS != 0 {
		c.CommitTS = keyspace.Timestamp(reader.Uint64())
	}
	if flags&commandHasBatch != 0 {
		c.BatchID, c.LeadingKeyIndex = keyspace.Timestamp(reader.Uint64()), uint16(reader.Uvarint())
	}
	if flags&commandHasPriority != 0 {
		c.Priority, c.RetryCount = keyspace.Timestamp(reader.Uint64()), reader.Byte()
	}
}
