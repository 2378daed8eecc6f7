package meta

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
)

// checkpointVersion2 starts a state record. Earlier releases wrote the JSON object alone while they had no batch records.
const checkpointVersion2 = 2

func encodeCheckpoint(s state, records *tso.BatchRecords) []byte {
	return records.Append(wire.AppendBytes([]byte{checkpointVersion2}, encode(s)))
}

func decodeCheckpoint(encoded []byte) (state, tso.BatchRecords, error) {
	if encoded[0] != checkpointVersion2 {
		s, err := decode[state](encoded)
		return s, tso.BatchRecords{}, err
	}
	reader := wire.NewReader(encoded[1:])
	s, stateErr := decode[state](reader.Bytes())
	records, recordsErr := tso.DecodeBatchRecords(reader.Rest())
	return s, records, errors.Join(stateErr, recordsErr)
}
