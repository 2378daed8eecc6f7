package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOrderIDRoundTrip(f *testing.F) {
	for _, orderID := range []string{
		"00010203-0405-0607-0809-0a0b0c0d0e0f", "00010203-0405-0607-0809-0A0b0c0d0e0f", "00010203_0405-0607-0809-0a0b0c0d0e0f",
		"00010203-0405-0607-0809-0a0b0c0d0e0g", "000102030405060708090a0b0c0d0e0f0102", "seventeen-bytes-1", "a",
	} {
		f.Add(orderID)
	}
	f.Fuzz(func(t *testing.T, orderID string) {
		if ValidateIdentifier("order_id", orderID) != nil {
			t.Skip()
		}
		identifier, tag, _ := SplitKey(AppendKey(nil, TableOrder, orderID))
		require.Equal(t, TagNone, tag)
		require.Equal(t, orderID, decodeOrderID(identifier))
		_, _, suffix := SplitKey(new(Arena).BuildHoldKey("shopper", orderID))
		require.Equal(t, orderID, decodeOrderID(suffix))
	})
}

func TestCanonicalUUIDIsPacked(t *testing.T) {
	require.Len(t, appendOrderID(nil, "123e4567-e89b-12d3-a456-426614174000"), 17)
}
