package referencestore

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// CreateItems implements CatalogService.
func (s *Store) CreateItems(_ context.Context, request *jorvikv1.CreateItemsRequest) (*jorvikv1.CreateItemsResponse, error) {
	defer s.lock()()
	response := &jorvikv1.CreateItemsResponse{}
	for _, item := range request.Items {
		if s.items[item.ItemId] != nil {
			response.ExistingItemIds = append(response.ExistingItemIds, item.ItemId)
		} else {
			s.addStock(item.ItemId, item.Stock, item.Stock)
		}
	}
	return response, nil
}

// CreateAccounts implements CatalogService.
func (s *Store) CreateAccounts(_ context.Context, request *jorvikv1.CreateAccountsRequest) (*jorvikv1.CreateAccountsResponse, error) {
	defer s.lock()()
	response := &jorvikv1.CreateAccountsResponse{}
	for _, account := range request.Accounts {
		if s.accounts[account.ShopperId] != nil {
			response.ExistingShopperIds = append(response.ExistingShopperIds, account.ShopperId)
		} else {
			s.addBalance(account.ShopperId, account.Balance, account.Balance)
		}
	}
	return response, nil
}

// CreateCoupons implements CatalogService.
func (s *Store) CreateCoupons(_ context.Context, request *jorvikv1.CreateCouponsRequest) (*jorvikv1.CreateCouponsResponse, error) {
	defer s.lock()()
	response := &jorvikv1.CreateCouponsResponse{}
	for _, code := range request.CouponCodes {
		if s.coupons[code] != nil {
			response.ExistingCouponCodes = append(response.ExistingCouponCodes, code)
		} else {
			s.coupons.put(code, s.clock, &jorvikv1.Coupon{CouponCode: code})
		}
	}
	return response, nil
}

// AdjustStock implements CatalogService.
func (s *Store) AdjustStock(_ context.Context, request *jorvikv1.AdjustStockRequest) (*jorvikv1.AdjustStockResponse, error) {
	defer s.lock()()
	item := s.items.get(request.ItemId, s.clock)
	reducibleUnits := item.GetStock()
	if request.AllowShortfall {
		reducibleUnits = item.GetTotalSupplied()
	}
	commitTS, err := s.adjust(request.RequestId, reducibleUnits+request.Delta, func() {
		s.addStock(request.ItemId, request.Delta, request.Delta)
		s.addEntry(request, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_STOCK_ADJUSTMENT,
			&jorvikv1.LedgerEntry{ItemId: request.ItemId, Delta: request.Delta, AllowShortfall: request.AllowShortfall})
	})
	return &jorvikv1.AdjustStockResponse{CommitTs: commitTS}, err
}

// AdjustBalance implements CatalogService.
func (s *Store) AdjustBalance(_ context.Context, request *jorvikv1.AdjustBalanceRequest) (*jorvikv1.AdjustBalanceResponse, error) {
	defer s.lock()()
	commitTS, err := s.adjust(request.RequestId, s.accounts.get(request.ShopperId, s.clock).GetBalance()+request.Delta, func() {
		s.addBalance(request.ShopperId, request.Delta, request.Delta)
		s.addEntry(request, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BALANCE_ADJUSTMENT,
			&jorvikv1.LedgerEntry{ShopperId: request.ShopperId, Delta: request.Delta})
	})
	return &jorvikv1.AdjustBalanceResponse{CommitTs: commitTS}, err
}

func (s *Store) adjust(requestID string, result int64, apply func()) (uint64, error) {
	commitTS, exists := s.adjustments[requestID]
	if !exists && result >= 0 {
		apply()
		commitTS = s.clock
	}
	if s.adjustments[requestID] = commitTS; commitTS == 0 {
		return 0, status.Errorf(codes.FailedPrecondition, "adjustment %q has a result below zero", requestID)
	}
	return commitTS, nil
}
