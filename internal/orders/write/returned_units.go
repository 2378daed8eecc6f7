package write

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// An unsettled increment of stock can reject an order as STOCK_RESERVED. So a call that returns
// or adds units answers only after its increments have settled, and so does its repeat (S34).

// awaitStockIncrements delays the result of mutations until their increments of stock have settled.
func awaitStockIncrements(mutations []kv.Mutation) {
	for i := range mutations {
		mutations[i].IsAwaited = mutations[i].IsIncrement() && mutations[i].Key[0] == byte(schema.TableStock)
	}
}

// settleStock calls done once the earlier commits on the items of lines have settled, for which a fresh read waits.
// The call has already taken effect, so an error is never a refusal.
func settleStock[Line interface{ GetItemId() string }](coordinator Coordinator, lines []Line, done func(error)) {
	if len(lines) == 0 {
		done(nil)
		return
	}
	keys := make([][]byte, len(lines))
	for i, line := range lines {
		keys[i] = schema.AppendKey(nil, schema.TableStock, line.GetItemId())
	}
	coordinator.Read(0, keys, func(read txn.ReadResult) {
		if read.Err != nil {
			done(status.Errorf(codes.Unavailable, "the call has committed, but its units may not be on sale yet: %v", read.Err))
			return
		}
		done(nil)
	})
}
