package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// protoJSON produces the same JSON as the HTTP interface.
var protoJSON = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// writeJSON writes value as indented JSON. A protobuf message uses the standard proto mapping.
func writeJSON(writer io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		encoded, err := protoJSON.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// newTableWriter returns a writer that aligns tab-separated columns when it is flushed.
func newTableWriter(writer io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
}

// formatTime returns RFC 3339 in UTC with a fixed width, so that the texts sort as the times do.
func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }

// formatTimestamp returns the physical part of an oracle timestamp.
func formatTimestamp(timestamp uint64) string {
	return formatTime(keyspace.Timestamp(timestamp).Time())
}
