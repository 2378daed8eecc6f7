package schema

import (
	"strings"

	"github.com/google/uuid"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// An order ID is stored in three rows and logged in five locks, so a UUID in
// canonical form, the usual choice, is stored as packedMarker and its 16 bytes.
// The marker is a control character, with which no other ID can start.
const (
	packedMarker = 0x1f
	uuidTextSize = 36
	hexDigits    = "0123456789abcdef"
)

// uuidByteOffsets has the offset in a UUID's text of each byte's two digits.
var uuidByteOffsets = [len(uuid.UUID{})]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// invalidDigit is in digitValues for all but the lowercase hexadecimal digits, because IDs are case-sensitive.
const invalidDigit = 0xff

var digitValues = func() (values [256]byte) {
	for character := range values {
		values[character] = byte(strings.IndexByte(hexDigits, byte(character)))
	}
	return values
}()

// appendOrderID appends the stored form of orderID.
func appendOrderID(buffer []byte, orderID string) []byte {
	if len(orderID) != uuidTextSize || orderID[8] != '-' || orderID[13] != '-' || orderID[18] != '-' || orderID[23] != '-' {
		return append(buffer, orderID...)
	}
	var packed uuid.UUID
	var allDigits byte
	for index, offset := range &uuidByteOffsets {
		high, low := digitValues[orderID[offset]], digitValues[orderID[offset+1]]
		packed[index], allDigits = high<<4|low, allDigits|high|low
	}
	if allDigits == invalidDigit {
		return append(buffer, orderID...)
	}
	return append(append(buffer, packedMarker), packed[:]...)
}

// GetOrderID returns the order ID in a key of TableOrder.
func GetOrderID(key []byte) string { return decodeOrderID(key[keyspace.PrefixSize:]) }

// decodeOrderID reverses appendOrderID.
func decodeOrderID(stored []byte) string {
	var buffer [uuidTextSize]byte
	if isPacked(stored) {
		stored = appendDecodedOrderID(buffer[:0], stored)
	}
	return string(stored)
}

func isPacked(stored []byte) bool {
	return len(stored) == 1+len(uuid.UUID{}) && stored[0] == packedMarker
}

// appendDecodedOrderID appends the result of decodeOrderID.
func appendDecodedOrderID(buffer, stored []byte) []byte {
	if !isPacked(stored) {
		return append(buffer, stored...)
	}
	text := [uuidTextSize]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	for index, packed := range uuid.UUID(stored[1:]) {
		offset := uuidByteOffsets[index]
		text[offset], text[offset+1] = hexDigits[packed>>4], hexDigits[packed&0xf]
	}
	return append(buffer, text[:]...)
}
