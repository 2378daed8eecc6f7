package peer

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	// HeaderSize is the size of an encoded Header. The byte after it is the message's kind.
	HeaderSize = 24
	// KindHeartbeat is the kind of the messages for Sessions.ReceiveHeartbeat. The other kinds are the caller's.
	KindHeartbeat = 0
)

// Header starts every message. It has a fixed size, so that Sessions.Send can write it into an encoded message.
type Header struct {
	FromNode               keyspace.NodeID
	FromProcess, ToProcess recovery.ProcessID
}

func appendHeader(buffer []byte, h Header) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, h.FromNode), h.FromProcess), h.ToProcess)
}

// ReadHeader reads the first HeaderSize bytes of a message.
func ReadHeader(reader *wire.Reader) Header {
	return Header{keyspace.NodeID(reader.Uint64()), readProcess(reader), readProcess(reader)}
}

func readProcess(reader *wire.Reader) recovery.ProcessID { return recovery.ProcessID(reader.Uint64()) }

// Condition is what a node's heartbeats say of its fitness to lead.
type Condition struct {
	HasDiskFault, IsDraining bool
	// HasApplyBacklog means that a leadership would be unable to serve at first.
	HasApplyBacklog bool
}

// CanLead is false if the node should also give up the leaderships that it has.
func (c Condition) CanLead() bool { return !c.HasDiskFault && !c.IsDraining }

// Fitness ranks the nodes that can lead. Unlike a Condition, its changes are not reported.
type Fitness struct {
	// CPUStall is health.CPUState.Stall.
	CPUStall   time.Duration
	CPUPercent health.CPUPercent
	// IsInBackoff reports that the node is degraded, or recently was.
	IsInBackoff bool
}

// heartbeat is the periodic message between two nodes that share a group.
type heartbeat struct {
	// token is the sender's current challenge, and echo the recipient's.
	token, echo   uint64
	requestsReply bool
	condition     Condition
	fitness       Fitness
	continuity    continuity
	payload       []byte
}

// listFlags returns the fields that share one byte, from its lowest bit on.
func (h *heartbeat) listFlags() [5]*bool {
	return [...]*bool{
		&h.requestsReply, &h.condition.HasDiskFault, &h.condition.IsDraining, &h.condition.HasApplyBacklog, &h.fitness.IsInBackoff,
	}
}

func appendHeartbeat(buffer []byte, h heartbeat) []byte {
	var flags byte
	for bit, isSet := range h.listFlags() {
		if *isSet {
			flags |= 1 << bit
		}
	}
	buffer = append(wire.AppendUint64(wire.AppendUint64(buffer, h.token), h.echo), flags)
	buffer = append(wire.AppendVarint(buffer, int64(h.fitness.CPUStall)), byte(h.fitness.CPUPercent))
	return append(appendContinuity(buffer, h.continuity), h.payload...)
}

// readHeartbeat returns a heartbeat whose payload aliases the input.
func readHeartbeat(reader *wire.Reader) heartbeat {
	h := heartbeat{token: reader.Uint64(), echo: reader.Uint64()}
	flags := reader.Byte()
	for bit, isSet := range h.listFlags() {
		*isSet = flags&(1<<bit) != 0
	}
	h.fitness.CPUStall, h.fitness.CPUPercent = time.Duration(reader.Varint()), health.CPUPercent(reader.Byte())
	h.continuity = readContinuity(reader)
	h.payload = reader.Rest()
	return h
}
