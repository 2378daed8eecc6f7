package schema

import "github.com/jorvik-market/jorvik/internal/base/wire"

// MeasureContents returns the number of lines of an order record, and the size of the contents that its placement has fixed.
// Every version of an order gives the same results.
func MeasureContents(record []byte) (lineCount, size int) {
	var head recordHead
	reader := wire.NewReader(record)
	head.read(&reader, 0)
	if size = reader.Len(); head.options&optionHasMetadata != 0 {
		reader.Bytes()
	}
	reader.Bytes()   // The shopper ID.
	reader.Bytes()   // The coupon code.
	reader.Bytes()   // The sale ID.
	reader.Uvarint() // The amount.
	for ; reader.Len() > 0 && reader.Err() == nil; lineCount++ {
		reader.Bytes()   // The item ID.
		reader.Uvarint() // The quantity.
		reader.Uvarint() // The purchase limit.
		if head.options&optionHasLineAmounts != 0 {
			reader.Uvarint()
		}
	}
	return lineCount, size
}
