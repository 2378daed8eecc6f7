package bench

import (
	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

type unmarshaler interface{ UnmarshalVT([]byte) error }

// reusedList decodes a response whose field 1 is a list of messages. Each response overwrites the elements of the
// previous one, which saves most of the allocations. A submessage that is absent may therefore be empty instead of nil.
type reusedList[Element any, Pointer interface {
	*Element
	unmarshaler
}] struct {
	elements []*Element
	reset    func(*Element) // Clears an element, and keeps its submessages.
	others   unmarshaler    // The remaining fields are merged into it. It may be nil.
}

// UnmarshalVT is called by jorvikv1.Codec.
func (l *reusedList[Element, Pointer]) UnmarshalVT(data []byte) error {
	const listTag = byte(1<<3 | protowire.BytesType)
	for l.elements = l.elements[:0]; len(data) > 0; {
		var err error
		var size int
		if data[0] == listTag {
			var encoded []byte
			if encoded, size = protowire.ConsumeBytes(data[1:]); size >= 0 {
				size, err = size+1, Pointer(l.addElement()).UnmarshalVT(encoded)
			}
		} else if _, _, size = protowire.ConsumeField(data); size >= 0 && l.others != nil {
			err = l.others.UnmarshalVT(data[:size])
		}
		if size < 0 {
			return protowire.ParseError(size)
		}
		if err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func (l *reusedList[Element, Pointer]) addElement() *Element {
	if count := len(l.elements); count < cap(l.elements) && l.elements[:count+1][count] != nil {
		l.elements = l.elements[:count+1]
		l.reset(l.elements[count])
	} else {
		l.elements = append(l.elements, new(Element))
	}
	return l.elements[len(l.elements)-1]
}

// clearMessage zeroes message, which may be nil, and returns it.
func clearMessage[Message any](message *Message) *Message {
	if message != nil {
		*message = *new(Message)
	}
	return message
}

func resetOrder(order *jorvikv1.Order) {
	*order = jorvikv1.Order{Lines: order.Lines[:0], PlacedAt: clearMessage(order.PlacedAt), ExpiresAt: clearMessage(order.ExpiresAt)}
}
