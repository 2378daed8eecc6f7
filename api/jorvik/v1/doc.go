// Package jorvikv1 is the public API of the Jorvik order store: messages, gRPC
// services, HTTP routes and the OpenAPI document. api/generate.sh regenerates it.
package jorvikv1

import _ "embed"

// OpenAPI is the OpenAPI 3.0 document of the HTTP routes.
//
//go:embed openapi.json
var OpenAPI string

// The limits of a request.
const (
	// MaxIdentifierSize is the longest identifier, in bytes.
	MaxIdentifierSize = 128
	// MaxReasonSize is the longest reason of a ledger entry, in bytes.
	MaxReasonSize = 256
	// MaxLineCount is the most lines of one order.
	MaxLineCount = 100
	// MaxMetadataSize is the most bytes of the keys and values of one order's metadata.
	MaxMetadataSize = 1024
	// MaxBatchSize is the most orders, rows or keys of one message.
	MaxBatchSize = 10_000
	// MaxPartitionCount is the most parts that a listing is split into.
	MaxPartitionCount = 256
	// MaxMessageSize is the largest encoded request that a gateway accepts.
	MaxMessageSize = 16 << 20
)
