package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

type entryID = raftlog.EntryID

func appendEntryID(buffer []byte, id entryID) []byte {
	return appendUvarints(buffer, id.Index, id.Term)
}

func readEntryID(reader *wire.Reader) entryID {
	return entryID{Index: reader.Uvarint(), Term: reader.Uvarint()}
}

// decode reads all of data with read.
func decode[T any](data []byte, read func(*wire.Reader) T) (T, error) {
	reader := wire.NewReader(data)
	value := read(&reader)
	if reader.Len() > 0 {
		reader.Fail()
	}
	return value, reader.Err()
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = wire.AppendUvarint(buffer, len(elements))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

// readList stops at the first failure, so a corrupt count allocates nothing.
func readList[T any](reader *wire.Reader, readElement func(*wire.Reader) T) []T {
	var elements []T
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		elements = append(elements, readElement(reader))
	}
	return elements
}
