package kv

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// Gate limits when an Add may decrement a counter. The zero Gate is always open.
type Gate struct {
	// OpensAt and ClosesAt are zero if there is no such limit.
	OpensAt, ClosesAt time.Time
	IsPaused          bool
}

// MaxGateSize bounds the result of Gate.Encode.
const MaxGateSize = 1 + 2*(10+5)

const (
	gateIsPaused = 1 << iota
	gateHasOpensAt
	gateHasClosesAt
)

// IsBeforeOpening reports whether the gate has yet to open at now.
func (g *Gate) IsBeforeOpening(now time.Time) bool { return now.Before(g.OpensAt) }

// HasClosed reports whether the gate's window has ended at now.
func (g *Gate) HasClosed(now time.Time) bool { return !g.ClosesAt.IsZero() && !now.Before(g.ClosesAt) }

// Encode returns the gate's encoding, which is never empty.
func (g *Gate) Encode() []byte {
	encoded := make([]byte, 1, MaxGateSize)
	if g.IsPaused {
		encoded[0] = gateIsPaused
	}
	for i, limit := range [...]time.Time{g.OpensAt, g.ClosesAt} {
		if !limit.IsZero() {
			encoded[0] |= gateHasOpensAt << i
			encoded = wire.AppendUvarint(wire.AppendVarint(encoded, limit.Unix()), limit.Nanosecond())
		}
	}
	return encoded
}

// DecodeGate decodes the result of Gate.Encode.
func DecodeGate(encoded []byte) (gate Gate, err error) {
	reader := wire.NewReader(encoded)
	flags := reader.Byte()
	gate.IsPaused = flags&gateIsPaused != 0
	for i, limit := range [...]*time.Time{&gate.OpensAt, &gate.ClosesAt} {
		if flags&(gateHasOpensAt<<i) != 0 {
			*limit = time.Unix(reader.Varint(), int64(reader.Uvarint()%uint64(time.Second)))
		}
	}
	if flags >= 2*gateHasClosesAt || reader.Len() > 0 || len(encoded) > MaxGateSize {
		reader.Fail()
	}
	return gate, reader.Err()
}
