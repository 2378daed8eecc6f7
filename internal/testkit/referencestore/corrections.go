package referencestore

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// RevokeCoupons implements CatalogService.
func (s *Store) RevokeCoupons(_ context.Context, request *jorvikv1.RevokeCouponsRequest) (*jorvikv1.RevokeCouponsResponse, error) {
	defer s.lock()()
	response := &jorvikv1.RevokeCouponsResponse{}
	for _, code := range request.CouponCodes {
		switch coupon := s.coupons.get(code, s.clock); {
		case coupon == nil:
			response.NotFound = append(response.NotFound, code)
		case coupon.RedeemedByOrderId != "":
			response.AlreadyRedeemed = append(response.AlreadyRedeemed, code)
		default:
			s.coupons.put(code, s.clock, &jorvikv1.Coupon{CouponCode: code, Revoked: true})
		}
	}
	return response, nil
}

// SetAccountsBlocked implements CatalogService for accounts that exist.
func (s *Store) SetAccountsBlocked(_ context.Context, request *jorvikv1.SetAccountsBlockedRequest) (*jorvikv1.SetAccountsBlockedResponse, error) {
	defer s.lock()()
	commitTS, err := s.adjust(request.RequestId, 0, func() {
		for _, shopperID := range request.ShopperIds {
			account := proto.CloneOf(s.accounts.get(shopperID, s.clock))
			account.Blocked = request.Blocked
			s.accounts.put(shopperID, s.clock, account)
			s.addEntry(request, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BLOCK, &jorvikv1.LedgerEntry{ShopperId: shopperID, Blocked: request.Blocked})
		}
	})
	return &jorvikv1.SetAccountsBlockedResponse{CommitTs: commitTS}, err
}

type recordedRequest interface {
	GetRequestId() string
	GetReason() string
}

func (s *Store) addEntry(request recordedRequest, kind jorvikv1.LedgerEntryKind, entry *jorvikv1.LedgerEntry) {
	entry.Kind, entry.RequestId, entry.Reason = kind, request.GetRequestId(), request.GetReason()
	entry.CommitTs, entry.CommittedAt = s.clock, timestamppb.New(keyspace.Timestamp(s.clock).Time())
	s.entries = append(s.entries, entry)
}

// ListLedgerEntries implements OrderService for a fresh snapshot, in one page, with the filters shopper_id and item_id.
func (s *Store) ListLedgerEntries(_ context.Context, request *jorvikv1.ListLedgerEntriesRequest) (*jorvikv1.ListLedgerEntriesResponse, error) {
	defer s.lock()()
	entries := slices.DeleteFunc(slices.Clone(s.entries), func(entry *jorvikv1.LedgerEntry) bool {
		hasItem := entry.ItemId == request.ItemId || jorvikv1.GetReturnedQuantity(entry.ReturnedLines, request.ItemId) > 0
		return request.ShopperId != "" && entry.ShopperId != request.ShopperId || request.ItemId != "" && !hasItem
	})
	return &jorvikv1.ListLedgerEntriesResponse{SnapshotTs: s.clock, Entries: entries}, nil
}
