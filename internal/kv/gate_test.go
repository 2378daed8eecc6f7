package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzGate(f *testing.F) {
	limit := time.Unix(253402300799, 999999999)
	for _, gate := range []Gate{{}, {IsPaused: true}, {OpensAt: time.Unix(1, 0)}, {OpensAt: limit, ClosesAt: limit, IsPaused: true}} {
		decoded, err := DecodeGate(gate.Encode())
		require.NoError(f, err)
		require.Equal(f, gate, decoded)
		f.Add(gate.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if gate, err := DecodeGate(encoded); err == nil {
			require.LessOrEqual(t, len(gate.Encode()), len(encoded))
		}
	})
}
