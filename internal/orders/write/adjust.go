package write

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// AdjustStock implements CatalogService.AdjustStock.
func (a Author) AdjustStock(request *jorvikv1.AdjustStockRequest, done func(*jorvikv1.AdjustStockResponse, error)) {
	a.writer.startAdjustment(&adjustment{
		Adjustment: rules.Adjustment{
			Kind:            schema.ItemLedger,
			RequestID:       request.RequestId,
			Identifier:      request.ItemId,
			AllowsShortfall: request.AllowShortfall,
			Attribution:     rules.Attribution{TokenName: a.tokenName, Reason: request.Reason},
			Delta:           request.Delta,
		},
		done: func(commitTS keyspace.Timestamp, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(&jorvikv1.AdjustStockResponse{CommitTs: uint64(commitTS)}, nil)
		},
	})
}

// AdjustBalance implements CatalogService.AdjustBalance.
func (a Author) AdjustBalance(request *jorvikv1.AdjustBalanceRequest, done func(*jorvikv1.AdjustBalanceResponse, error)) {
	a.writer.startAdjustment(&adjustment{
		Adjustment: rules.Adjustment{
			Kind:        schema.AccountLedger,
			RequestID:   request.RequestId,
			Identifier:  request.ShopperId,
			Attribution: rules.Attribution{TokenName: a.tokenName, Reason: request.Reason},
			Delta:       request.Delta,
		},
		done: func(commitTS keyspace.Timestamp, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(&jorvikv1.AdjustBalanceResponse{CommitTs: uint64(commitTS)}, nil)
		},
	})
}

// adjustment is the txn.Handler of an Adjust call.
type adjustment struct {
	rules.Adjustment
	coordinator Coordinator
	done        func(keyspace.Timestamp, error)
}

func (w *Writer) startAdjustment(a *adjustment) {
	if err := a.Validate(); err != nil {
		a.done(0, err)
		return
	}
	a.coordinator = w.Coordinator
	w.Coordinator.Read(0, a.BuildReadKeys(), func(read txn.ReadResult) {
		if read.Err != nil {
			a.done(0, apierror.ConvertFreshReadError(read.Err))
			return
		}
		switch mutations, fence, err := a.BuildMutations(read.Rows[0], read.Rows[1]); {
		case err != nil:
			a.done(0, err)
		case fence != nil:
			w.Coordinator.Fence(a.BuildRequestKey(), fence, a.Finish)
		default:
			awaitStockIncrements(mutations)
			w.Coordinator.Submit([]txn.Transaction{{Mutations: mutations, LocksPrimaryFirst: true, Handler: a}})
		}
	})
}

func (a *adjustment) Finish(result txn.Result) {
	switch result.Status {
	case kv.StatusCommitted:
		a.done(result.CommitTS, nil)
	case kv.StatusExists, kv.StatusFenced:
		if err := a.DecodeResult(result.Value); err != nil {
			a.done(0, err)
			return
		}
		var restocked []*jorvikv1.Item
		if a.Kind.Table == schema.TableStock && a.Delta > 0 {
			restocked = append(restocked, &jorvikv1.Item{ItemId: a.Identifier})
		}
		settleStock(a.coordinator, restocked, func(err error) { a.done(result.CommitTS, err) })
	default:
		a.done(0, apierror.ConvertFailure(result))
	}
}
