package shard

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/transport"
)

// outbox collects replies into one message per client.
type outbox struct {
	messages []replyMessage
	// lastIndex is the message used last; a batch's replies are consecutive.
	lastIndex int
	sizeHint  int
}

type replyMessage struct {
	to   client
	data []byte
	// isDue is set if a caller waits for one of the replies, or they have been postponed once.
	isDue bool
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
	header := kv.ReplyHeader{Session: to.session, Shard: l.machine.id, Term: l.term}
	o.messages = append(o.messages, replyMessage{to: to, data: header.Append(make([]byte, 0, 32+o.sizeHint))})
	return &o.messages[o.lastIndex]
}

func (o *outbox) add(l *leader, r *request, reply kv.Reply) {
	if r.client.address != "" {
		if message := o.getMessage(l, r.client); !flow.ShouldDropReply(len(message.data), len(reply.Value)) {
			message.data = reply.Append(message.data, r.ID)
		}
	}
}

func (o *outbox) markDue(l *leader, to client) {
	if to.address != "" {
		o.getMessage(l, to).isDue = true
	}
}

// postponeBackgroundMessages moves the messages that are not due to next, which is empty.
func (o *outbox) postponeBackgroundMessages(next *outbox) {
	o.messages = slices.DeleteFunc(o.messages, func(message replyMessage) bool {
		if !message.isDue {
			next.messages = append(next.messages, replyMessage{to: message.to, data: message.data, isDue: true})
		}
		return !message.isDue
	})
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
		l.machine.service.config.Network.Send(message.to.address, transport.ChannelShardReply, message.data)
	}
}
