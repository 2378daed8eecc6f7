package write

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

// blockChange is the txn.Handler of a SetAccountsBlocked call.
type blockChange struct {
	*rules.Block
	done func(*jorvikv1.SetAccountsBlockedResponse, error)
}

// SetAccountsBlocked implements CatalogService.SetAccountsBlocked.
func (a Author) SetAccountsBlocked(request *jorvikv1.SetAccountsBlockedRequest, done func(*jorvikv1.SetAccountsBlockedResponse, error)) {
	block, err := rules.ParseBlock(request, a.tokenName)
	if err != nil {
		done(nil, err)
		return
	}
	a.writer.Coordinator.Submit([]txn.Transaction{{Mutations: block.BuildMutations(), LocksPrimaryFirst: true, Handler: blockChange{block, done}}})
}

func (c blockChange) Finish(result txn.Result) {
	var err error
	switch result.Status {
	case kv.StatusCommitted:
	case kv.StatusExists, kv.StatusFenced:
		err = c.DecodeResult(result.Value)
	default:
		err = apierror.ConvertFailure(result)
	}
	if err != nil {
		c.done(nil, err)
		return
	}
	c.done(&jorvikv1.SetAccountsBlockedResponse{CommitTs: uint64(result.CommitTS)}, nil)
}
