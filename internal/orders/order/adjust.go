package order

import (
	"bytes"
	"cmp"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// AdjustStock implements CatalogService.AdjustStock.
func (s *Service) AdjustStock(request *jorvikv1.AdjustStockRequest, done func(*jorvikv1.AdjustStockResponse, error)) {
	s.startAdjustment(&adjustment{
		kind: itemLedger, requestID: request.RequestId, identifier: request.ItemId, delta: request.Delta,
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
func (s *Service) AdjustBalance(request *jorvikv1.AdjustBalanceRequest, done func(*jorvikv1.AdjustBalanceResponse, error)) {
	s.startAdjustment(&adjustment{
		kind: accountLedger, requestID: request.RequestId, identifier: request.ShopperId, delta: request.Delta,
		done: func(commitTS keyspace.Timestamp, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(&jorvikv1.AdjustBalanceResponse{CommitTs: uint64(commitTS)}, nil)
		},
	})
}

// adjustmentResult is the first byte of an adjustment's record or fence. The
// request's contents follow: table, delta, identifier.
type adjustmentResult byte

const (
	adjustmentApplied adjustmentResult = iota
	adjustmentNotFound
	adjustmentOutOfBounds
)

// adjustment is the txn.Handler of an Adjust call.
type adjustment struct {
	coordinator           Coordinator
	kind                  ledgerKind
	requestID, identifier string
	delta                 int64
	done                  func(keyspace.Timestamp, error)
}

// startAdjustment first reads the immutable initial value, which the bound on
// the adjusted counter depends on.
func (s *Service) startAdjustment(a *adjustment) {
	if err := cmp.Or(ValidateIdentifier("request_id", a.requestID), ValidateIdentifier(a.kind.identifierField, a.identifier)); err != nil {
		a.done(0, err)
		return
	}
	a.coordinator = s.Coordinator
	var keys arena
	primary := keys.buildKey(TableAdjustment, a.requestID)
	s.Coordinator.Read(0, [][]byte{keys.buildTaggedKey(a.kind.table, a.identifier, tagInitial)}, func(result txn.ReadResult) {
		switch {
		case result.Err != nil:
			a.done(0, convertFreshReadError(result.Err))
		case result.Rows[0].Kind != kv.RowValue:
			s.Coordinator.Fence(primary, a.encodeResult(adjustmentNotFound), a.Finish)
		case a.delta == math.MinInt64: // Below zero for any counter, and without a magnitude that fits an int64.
			s.Coordinator.Fence(primary, a.encodeResult(adjustmentOutOfBounds), a.Finish)
		default:
			initial, err := decodeInitial(a.identifier, result.Rows[0].Value)
			if err != nil {
				a.done(0, err)
				return
			}
			s.Coordinator.Submit([]txn.Transaction{{Mutations: a.buildMutations(primary, initial), LocksPrimaryFirst: true, Handler: a}})
		}
	})
}

func (a *adjustment) buildMutations(primary []byte, initial int64) []kv.Mutation {
	var keys arena
	adjusted := kv.Mutation{Kind: kv.AddOrCreate, Key: keys.buildTaggedKey(a.kind.table, a.identifier, tagAdjusted), Delta: a.delta, Bound: math.MaxInt64 - initial}
	if a.delta < 0 {
		adjusted.Bound = -initial
	}
	counter := newAddition(keys.buildKey(a.kind.table, a.identifier), a.delta)
	if a.delta < 0 {
		counter.Kind = kv.AddOrCreate // It exists, and an item's availability does not apply.
	}
	mutations := []kv.Mutation{{Kind: kv.Insert, Key: primary, Value: a.encodeResult(adjustmentApplied)}, counter, adjusted}
	awaitStockIncrements(mutations)
	return mutations
}

func (a *adjustment) encodeResult(result adjustmentResult) []byte {
	return append(wire.AppendVarint([]byte{byte(result), byte(a.kind.table)}, a.delta), a.identifier...)
}

func (a *adjustment) BuildFence(_ int, failure kv.Status) []byte {
	if failure != kv.StatusOutOfBounds {
		return nil
	}
	return a.encodeResult(adjustmentOutOfBounds)
}

func (a *adjustment) Finish(result txn.Result) {
	switch {
	case result.Status == kv.StatusCommitted:
		a.done(result.CommitTS, nil)
	case result.Status != kv.StatusExists && result.Status != kv.StatusFenced:
		a.done(0, convertFailure(result))
	case bytes.Equal(result.Value, a.encodeResult(adjustmentApplied)):
		var restocked []*jorvikv1.Item
		if a.kind.table == TableStock && a.delta > 0 {
			restocked = append(restocked, &jorvikv1.Item{ItemId: a.identifier})
		}
		settleStock(a.coordinator, restocked, func(err error) { a.done(result.CommitTS, err) })
	case bytes.Equal(result.Value, a.encodeResult(adjustmentNotFound)):
		a.done(0, status.Errorf(codes.NotFound, "request_id %q failed: %s %q did not exist", a.requestID, a.kind.identifierField, a.identifier))
	case bytes.Equal(result.Value, a.encodeResult(adjustmentOutOfBounds)):
		violation := a.kind.counterField + " negative"
		if a.delta > 0 {
			violation = a.kind.totalField + " overflow"
		}
		a.done(0, status.Errorf(codes.FailedPrecondition, "request_id %q failed: delta %d would have made %s for %s %q",
			a.requestID, a.delta, violation, a.kind.identifierField, a.identifier))
	default:
		a.done(0, newReusedIdentifierError("request_id", a.requestID))
	}
}
