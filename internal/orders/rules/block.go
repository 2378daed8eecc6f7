package rules

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Block is a valid SetAccountsBlocked request. A blocked account has a paused gate on its balance.
type Block struct {
	attribution Attribution
	requestID   string
	// shopperIDs is sorted, and has no duplicate.
	shopperIDs []string
	gate       kv.Gate
}

// ParseBlock validates request, which tokenName has sent.
func ParseBlock(request *jorvikv1.SetAccountsBlockedRequest, tokenName string) (*Block, error) {
	switch err := cmp.Or(
		schema.ValidateIdentifier("request_id", request.RequestId),
		schema.ValidateIdentifiers("shopper_ids", request.ShopperIds),
		schema.ValidateReason(request.Reason),
	); {
	case err != nil:
		return nil, err
	case len(request.ShopperIds) == 0:
		return nil, apierror.NewInvalidError("shopper_ids is empty")
	}
	return &Block{
		attribution: Attribution{tokenName, request.Reason},
		requestID:   request.RequestId,
		shopperIDs:  slices.Compact(slices.Sorted(slices.Values(request.ShopperIds))),
		gate:        kv.Gate{IsPaused: request.Blocked},
	}, nil
}

// BuildMutations returns the record, then the gate of each account, and then the ledger entries.
func (b *Block) BuildMutations() []kv.Mutation {
	requestKey, gate := schema.AppendKey(nil, schema.TableAdjustment, b.requestID), b.gate.Encode()
	mutations := []kv.Mutation{{Kind: kv.Insert, Key: requestKey, Value: b.encodeResult(schema.AdjustmentApplied, "")}}
	keys, entries := schema.NewArena(b.shopperIDs, 1), make([]*jorvikv1.LedgerEntry, len(b.shopperIDs))
	for index, shopperID := range b.shopperIDs {
		mutations = append(mutations, kv.Mutation{Kind: kv.SetGate, Key: keys.BuildKey(schema.TableShopper, shopperID), Value: gate})
		entries[index] = &jorvikv1.LedgerEntry{
			Kind: jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BLOCK, ShopperId: shopperID, Blocked: b.gate.IsPaused,
		}
	}
	return b.attribution.appendEntries(mutations, 0, schema.RankLater, entries...)
}

// BuildFence returns the fence for the failure of a mutation, or nil if no business rule has failed.
func (b *Block) BuildFence(mutationIndex int, failure kv.Status) []byte {
	if failure != kv.StatusNotFound {
		return nil
	}
	return b.encodeResult(schema.AdjustmentNotFound, b.shopperIDs[mutationIndex-1])
}

// encodeResult has the layout of a change of availability, whose hash never covers an empty patch.
func (b *Block) encodeResult(result schema.AdjustmentResult, shopperID string) []byte {
	return slices.Concat([]byte{byte(result)}, b.identifyContents(), []byte(shopperID))
}

func (b *Block) identifyContents() []byte {
	return identifyGateChange(nil, append([]string{string(b.gate.Encode())}, b.shopperIDs...))
}

// DecodeResult returns the error that the stored record or fence of the request ID gives this request, if any.
func (b *Block) DecodeResult(stored []byte) error {
	stored = schema.GetRequestResult(stored)
	switch shopperID, isNotFound := bytes.CutPrefix(stored, b.encodeResult(schema.AdjustmentNotFound, "")); {
	case isNotFound:
		return status.Errorf(codes.NotFound, "request_id %q failed, and changed no account: shopper_id %q did not exist", b.requestID, shopperID)
	case bytes.Equal(stored, b.encodeResult(schema.AdjustmentApplied, "")):
		return nil
	default:
		return apierror.NewReusedIdentifierError("request_id", b.requestID)
	}
}
