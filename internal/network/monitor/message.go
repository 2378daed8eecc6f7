package monitor

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

type messageKind uint8

// A message of transport.ChannelMonitor is its kind, the cluster ID and a body.
const (
	kindProbe     messageKind = iota + 1 // the sender's time, and a health.Report unless it abstains
	kindReply                            // health.Reply
	kindForward                          // envelope with the destination
	kindForwarded                        // envelope with the origin
)

// envelope is another channel's message on its way through a relay.
type envelope struct {
	address keyspace.Address
	channel transport.Channel
	payload []byte
}

func newMessage(kind messageKind, clusterID uint64, bodySize int) []byte {
	return wire.AppendUint64(append(make([]byte, 0, 9+bodySize), byte(kind)), clusterID)
}

func encodeEnvelope(kind messageKind, clusterID uint64, e envelope) []byte {
	message := wire.AppendBytes(newMessage(kind, clusterID, len(e.address)+3+len(e.payload)), string(e.address))
	return append(append(message, byte(e.channel)), e.payload...)
}

func readEnvelope(reader *wire.Reader) envelope {
	e := envelope{keyspace.Address(reader.Bytes()), transport.Channel(reader.Byte()), reader.Rest()}
	if e.address == "" || e.channel != transport.ChannelMonitor && !isRequest(e.channel) && !isReply(e.channel) {
		reader.Fail()
	}
	return e
}

func encodeProbe(clusterID uint64, sentAt time.Duration, report *health.Report) []byte {
	message := wire.AppendVarint(newMessage(kindProbe, clusterID, 32), int64(sentAt))
	if report == nil {
		return message
	}
	message = wire.AppendVarint(wire.AppendBool(message, report.IsFromGateway), int64(report.Lifetime))
	message = wire.AppendUvarint(message, len(report.Suspicions))
	for _, c := range report.Suspicions {
		message = wire.AppendBool(wire.AppendUint64(wire.AppendBytes(message, string(c.Address)), c.Incarnation), c.IsSilent)
	}
	for _, address := range report.Timely {
		message = wire.AppendBytes(message, string(address))
	}
	return message
}

func readProbe(reader *wire.Reader) (sentAt time.Duration, report *health.Report) {
	if sentAt = time.Duration(reader.Varint()); reader.Len() == 0 {
		return sentAt, nil
	}
	report = &health.Report{IsFromGateway: reader.Byte() != 0, Lifetime: time.Duration(reader.Varint())}
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		report.Suspicions = append(report.Suspicions, health.Suspicion{
			Address: keyspace.Address(reader.Bytes()), Incarnation: reader.Uint64(), IsSilent: reader.Byte() != 0,
		})
	}
	for reader.Len() > 0 {
		report.Timely = append(report.Timely, keyspace.Address(reader.Bytes()))
	}
	return sentAt, report
}

func encodeReply(clusterID uint64, reply health.Reply) []byte {
	message := wire.AppendVarint(newMessage(kindReply, clusterID, 48), int64(reply.SentAt))
	message = wire.AppendUint64(wire.AppendVarint(message, int64(reply.DiskDelay)), reply.Incarnation)
	message = wire.AppendVarint(message, int64(reply.LastSyncDelay))
	message = wire.AppendBool(wire.AppendVarint(message, int64(reply.CPU.Stall)), reply.CPU.IsBusy)
	return wire.AppendUvarint(wire.AppendUvarint(message, reply.ServerSegments.Sent), reply.ServerSegments.Retransmitted)
}

func readReply(reader *wire.Reader) health.Reply {
	return health.Reply{
		SentAt: time.Duration(reader.Varint()), DiskDelay: time.Duration(reader.Varint()), Incarnation: reader.Uint64(),
		LastSyncDelay:  time.Duration(reader.Varint()),
		CPU:            health.CPUState{Stall: time.Duration(reader.Varint()), IsBusy: reader.Byte() != 0},
		ServerSegments: health.Segments{Sent: uint32(reader.Uvarint()), Retransmitted: uint32(reader.Uvarint())},
	}
}
