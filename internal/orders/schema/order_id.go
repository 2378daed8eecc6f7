package schema

import (
	"encoding/hex"

	"github.com/google/uuid"
)

// An order ID is stored in three rows and logged in five locks, so a UUID in
// canonical form, the usual choice, is stored as packedMarker and its 16 bytes.
// The marker is a control character, with which no other ID can start.
const (
	packedMarker = 0x1f
	uuidTextSize = 36
)

var uuidGroups = [...]struct{ start, end int }{{0, 8}, {9, 13}, {14, 18}, {19, 23}, {24, uuidTextSize}}

// appendOrderID appends the stored form of orderID.
func appendOrderID(buffer []byte, orderID string) []byte {
	if len(orderID) != uuidTextSize {
		return append(buffer, orderID...)
	}
	var text [uuidTextSize]byte
	copy(text[:], orderID)
	packed := append(buffer, packedMarker)
	for _, group := range uuidGroups {
		var err error
		if packed, err = hex.AppendDecode(
			packed,
			text[group.start:group.end],
		); err != nil ||
			group.end < len(text) && text[group.end] != '-' {
			return append(buffer, orderID...)
		}
	}
	// IDs are case-sensitive. Of a UUID's characters, only capitals lack this bit.
	caseBit := byte(0x20)
	for _, character := range &text {
		caseBit &= character
	}
	if caseBit == 0 {
		return append(buffer, orderID...)
	}
	return packed
}

// decodeOrderID reverses appendOrderID.
func decodeOrderID(stored []byte) string {
	if len(stored) == 1+len(uuid.UUID{}) && stored[0] == packedMarker {
		return uuid.UUID(stored[1:]).String()
	}
	return string(stored)
}
