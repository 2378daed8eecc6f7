package codec

import (
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

func AppendEntryID(buffer []byte, id raftlog.EntryID) []byte {
	return AppendUvarints(buffer, id.Index, id.Term)
}

func ReadEntryID(reader *wire.Reader) raftlog.EntryID {
	return raftlog.EntryID{Index: reader.Uvarint(), Term: reader.Uvarint()}
}

// Decode reads all of data with read.
func Decode[T any](data []byte, read func(*wire.Reader) T) (T, error) {
	reader := wire.NewReader(data)
	value := read(&reader)
	if reader.Len() > 0 {
		reader.Fail()
	}
	return value, reader.Err()
}

func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return buffer
}

func AppendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = wire.AppendUvarint(buffer, len(elements))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

// ReadList stops at the first failure, so a corrupt count allocates nothing.
func ReadList[T any](reader *wire.Reader, readElement func(*wire.Reader) T) []T {
	var elements []T
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		elements = append(elements, readElement(reader))
	}
	return elements
}
