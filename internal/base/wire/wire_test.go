package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzUvarintMatchesStandardLibrary(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 65 {
		encoded := binary.AppendUvarint(nil, random.Uint64()>>shift)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
		f.Add(binary.LittleEndian.AppendUint64(bytes.Clone(encoded), random.Uint64()))
	}
	f.Add(bytes.Repeat([]byte{0xff}, 12))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, size := binary.Uvarint(data)
		reader := NewReader(data)
		require.Equal(t, expected, reader.Uvarint())
		if size <= 0 {
			require.ErrorIs(t, reader.Err(), ErrMalformed)
		} else {
			require.NoError(t, reader.Err())
			require.Equal(t, len(data)-size, reader.Len())
		}
	})
}
