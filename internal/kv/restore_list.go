package kv

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// RestoreList is the Value of an OpRestoreList. Each row is key:bytes size:u16, then size bytes from Row.Append.
type RestoreList []byte

// maxListedRowOverhead bounds the bytes of a listed row beside its key and its value.
const maxListedRowOverhead = 2 + 2 + 1 + 3*binary.MaxVarintLen64

// HasCapacity reports whether the list may take row.
func (l RestoreList) HasCapacity(row *Row) bool {
	return len(l)+len(row.Key)+len(row.Value)+maxListedRowOverhead <= MaxValueSize
}

// Append returns the list with row added. It requires HasCapacity.
func (l RestoreList) Append(row *Row) RestoreList {
	l = append(wire.AppendBytes(l, row.Key), 0, 0)
	start := len(l)
	l = row.Append(l)
	binary.LittleEndian.PutUint16(l[start-2:], uint16(len(l)-start))
	return l
}

// ReadListedRow returns the Key and the Value of the OpRestore for the next row of a RestoreList.
func ReadListedRow(reader *wire.Reader) (key, encodedRow []byte) {
	key = readKey(reader)
	if size := reader.Take(2); size != nil {
		encodedRow = reader.Take(uint64(binary.LittleEndian.Uint16(size)))
	}
	return key, encodedRow
}

func (l RestoreList) isValid() bool {
	reader := wire.NewReader(l)
	for reader.Len() > 0 {
		ReadListedRow(&reader)
	}
	return reader.Err() == nil
}
