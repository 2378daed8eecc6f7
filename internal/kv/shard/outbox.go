package shard

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// maxFieldsSize estimates a header, or a reply without its value. A larger one only costs an allocation.
const maxFieldsSize = 64

// outbox collects replies into one message per client.
type outbox struct {
	messages []replyMessage
	// lastIndex is the message used last; a batch's replies are consecutive.
	lastIndex int
	sizeHint  int
}

type replyMessage struct {
	to         client
	data       []byte
	headerSize int
}

func (o *outbox) getMessage(l *leader, to client) *replyMessage {
	if o.lastIndex < len(o.messages) && o.messages[o.lastIndex].to == to {
		return &o.messages[o.lastIndex]
	}
	for o.lastIndex = 0; o.lastIndex < len(o.messages); o.lastIndex++ {
		if o.messages[o.lastIndex].to == to {
			return &o.messages[o.lastIndex]
		}
	}
	header := kv.ReplyHeader{Session: to.session, Shard: l.machine.id, Term: l.term, Inherited: l.inherited}
	data := header.Append(bufferpool.Get(maxFieldsSize + o.sizeHint)[:0])
	o.messages = append(o.messages, replyMessage{to, data, len(data)})
	return &o.messages[o.lastIndex]
}

// findInheritedEntry returns the group's last entry before term, or zero if it has no record of one.
func findInheritedEntry(group replica.Group, term uint64) (inherited kv.CommitReport) {
	if source, hasHistory := group.(replica.HistorySource); hasHistory {
		history := source.GetHistory()
		for _, entry := range slices.Insert(slices.Clone(history.TermEnds), 0, history.Start) {
			if entry.Term < term {
				inherited = kv.CommitReport{Term: entry.Term, Index: entry.Index}
			}
		}
	}
	return inherited
}

func (o *outbox) add(l *leader, r *request, reply *kv.Reply) {
	if r.client.address != "" && r.ID != kv.NoReply {
		if message := o.getMessage(l, r.client); !flow.ShouldDropReply(len(message.data), len(reply.Value)) {
			message.data = reply.Append(bufferpool.Grow(message.data, maxFieldsSize+len(reply.Value)), r.ID)
		}
	}
}

func (o *outbox) getMeanSize() int {
	total := 0
	for _, message := range o.messages {
		total += len(message.data)
	}
	return total / max(len(o.messages), 1)
}

func (o *outbox) send(l *leader) {
	for _, message := range o.messages {
		kv.SetAppliedIndex(message.data[:message.headerSize], l.machine.group.GetAppliedIndex())
		l.machine.service.config.Network.Send(message.to.address, transport.ChannelShardReply, message.data)
		bufferpool.Put(message.data)
	}
}
