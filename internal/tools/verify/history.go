package verify

import (
	"bufio"
	"encoding/json"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// codeProtocolError is recorded if a stream or a listing breaks its own framing.
const codeProtocolError = codes.DataLoss

// Call is one request and its reply. An order on a stream, and all pages of a listing, are one call.
type Call struct {
	Request  proto.Message `json:"request"`
	Response proto.Message `json:"response,omitempty"` // Nil unless Code is OK.
	Code     codes.Code    `json:"code,omitempty"`
	Message  string        `json:"message,omitempty"`
	Start    time.Duration `json:"start_ns"`
	End      time.Duration `json:"end_ns"`
	Gateway  int           `json:"gateway"`
	IsFinal  bool          `json:"final,omitempty"` // A read of the final snapshot.
}

// Catalog has the rows that existed before the first call.
type Catalog struct {
	Stock    map[string]int64 `json:"stock"`
	Balances map[string]int64 `json:"balances"`
	Coupons  map[string]bool  `json:"coupons"`
}

// selectItems returns a copy of items without those that other clients of the cluster created.
func (c Catalog) selectItems(items []*jorvikv1.Item) (selected []*jorvikv1.Item) {
	for _, item := range items {
		if _, exists := c.Stock[item.ItemId]; exists {
			selected = append(selected, item)
		}
	}
	return selected
}

// History is a complete recording.
type History struct {
	Catalog Catalog
	Calls   []*Call // In order of End.
}

// WriteJSONLines writes the catalog and then one call per line.
func (h *History) WriteJSONLines(writer io.Writer) error {
	buffer := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffer)
	if err := encoder.Encode(h.Catalog); err != nil {
		return err
	}
	for _, call := range h.Calls {
		if err := encoder.Encode(struct {
			Method string `json:"method"`
			*Call
		}{call.getMethod(), call}); err != nil {
			return err
		}
	}
	return buffer.Flush()
}

func (c *Call) getMethod() string {
	name := string(c.Request.ProtoReflect().Descriptor().Name())
	return name[:len(name)-len("Request")]
}

func (c *Call) isRefused() bool { return c.Code == codes.ResourceExhausted || c.isBeforeUpgrade() }

func (c *Call) isUnknown() bool { return gatewaypool.IsTransient(c.Code) && !c.isRefused() }

// getOutcome returns nil if the reply has none.
func (c *Call) getOutcome() *jorvikv1.Outcome {
	if response, ok := c.Response.(interface{ GetOutcome() *jorvikv1.Outcome }); ok {
		return response.GetOutcome()
	}
	return nil
}

// getState returns the state beside the outcome in the reply, if any.
func (c *Call) getState() jorvikv1.OrderState {
	if response, ok := c.Response.(interface{ GetState() jorvikv1.OrderState }); ok {
		return response.GetState()
	}
	return jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED
}

// getRecord returns the order in the reply to a capture or a cancellation, or nil.
func (c *Call) getRecord() *jorvikv1.Order {
	if response, ok := c.Response.(interface{ GetOrder() *jorvikv1.Order }); ok {
		return response.GetOrder()
	}
	return nil
}

// getAdjustmentTS returns the commit_ts in the reply to an adjustment, or 0.
func (c *Call) getAdjustmentTS() uint64 {
	if response, ok := c.Response.(interface{ GetCommitTs() uint64 }); ok {
		return response.GetCommitTs()
	}
	return 0
}

type snapshotMessage interface{ GetSnapshotTs() uint64 }

// getSnapshotTS returns the snapshot_ts in the reply to a read, or 0.
func (c *Call) getSnapshotTS() uint64 {
	if response, ok := c.Response.(snapshotMessage); ok {
		return response.GetSnapshotTs()
	}
	return 0
}

// getRequestedTS returns the snapshot_ts of a read's request. It is 0 for a fresh read.
func (c *Call) getRequestedTS() uint64 {
	if request, ok := c.Request.(snapshotMessage); ok {
		return request.GetSnapshotTs()
	}
	return 0
}
