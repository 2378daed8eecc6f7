package bench

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/client"
)

// LatencyLimit is the time within which 99% of orders must be answered for a run to pass.
const LatencyLimit = 50 * time.Millisecond

const maxSenderCount = 1024

// Interface selects how orders are sent. Every other call uses unary gRPC.
type Interface string

// The interfaces of a gateway.
const (
	InterfaceStream Interface = "stream"
	InterfaceUnary  Interface = "unary"
	InterfaceStub   Interface = "stub" // Unary calls through the generated grpc-go stub.
	InterfaceHTTP   Interface = "http"
	InterfaceBatch  Interface = "batch"  // HTTP requests to /v1/orders:batchPlace.
	InterfaceClient Interface = "client" // Streams through package client.
)

// Config describes one worker's part of a run.
type Config struct {
	Spec      Spec
	Storms    []Storm
	Interface Interface

	Connection    client.Config // Only the addresses and credentials are used.
	HTTPAddresses []string      // For InterfaceHTTP and InterfaceBatch.

	Prefix     string // Starts or seeds every identifier.
	Seed       uint64 // Determines the contents of orders.
	FirstOrder int64  // Skips the order IDs and coupons of earlier runs under Prefix.

	WorkerIndex int64
	WorkerCount int64
	SenderCount int // 0 derives it from the rate.

	StartAt time.Time // The zero value starts as soon as possible.

	SkipAccounts bool // The accounts are already loaded.
	SkipCoupons  bool // The coupons are already loaded.

	// HistoryOrderCount is the number of earlier orders, over all workers, that Load restores into an empty cluster.
	HistoryOrderCount int64

	// Logf reports progress. It is required.
	Logf func(format string, args ...any)
}

var prefixPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,32}$`)

// NewPrefix returns a random prefix.
func NewPrefix() string { return strings.ToLower(rand.Text()[:6]) }

// Validate reports the first invalid field.
func (c Config) Validate() error {
	if err := c.Spec.validate(); err != nil {
		return err
	}
	switch {
	case !slices.Contains([]Interface{InterfaceStream, InterfaceUnary, InterfaceStub, InterfaceHTTP, InterfaceBatch, InterfaceClient}, c.Interface):
		return fmt.Errorf("interface is %q, expected stream, unary, stub, http, batch or client", c.Interface)
	case c.Interface.usesHTTP() && len(c.HTTPAddresses) == 0:
		return errors.New("the http interface needs the HTTP address of a gateway")
	case len(c.Connection.Addresses) == 0:
		return errors.New("no gateway address")
	case !prefixPattern.MatchString(c.Prefix):
		return fmt.Errorf("prefix %q does not match %s", c.Prefix, prefixPattern)
	case c.FirstOrder < 0 || c.FirstOrder > 1e12:
		return fmt.Errorf("first order is %d, expected 0 to 1e12", c.FirstOrder)
	case c.HistoryOrderCount < 0 || c.HistoryOrderCount > maxHistoryOrders:
		return fmt.Errorf("history order count is %d, expected 0 to %d", c.HistoryOrderCount, int64(maxHistoryOrders))
	case c.SenderCount < 0 || c.SenderCount > maxSenderCount:
		return fmt.Errorf("stream count is %d, expected 0 to %d", c.SenderCount, maxSenderCount)
	case c.WorkerIndex < 0 || c.WorkerIndex >= c.WorkerCount:
		return fmt.Errorf("worker index %d is not in the range of worker count %d", c.WorkerIndex, c.WorkerCount)
	}
	if err := c.checkShares(c.Spec); err != nil {
		return err
	}
	for index, storm := range c.Storms {
		if err := cmp.Or(storm.Spec.validate(), c.checkShares(storm.Spec)); err != nil {
			return fmt.Errorf("storm %d: %w", index+1, err)
		}
	}
	connection := c.Connection
	connection.Addresses = slices.Concat(connection.Addresses, c.HTTPAddresses)
	return connection.CheckTokenTransport()
}

// checkShares checks that spec can be divided among the workers.
func (c Config) checkShares(spec Spec) error {
	switch orderCount := newSchedule(spec.Phases).orderCount; {
	case c.WorkerCount > min(spec.Accounts, orderCount):
		return fmt.Errorf("%d workers need at least as many accounts and orders, but there are %d and %d", c.WorkerCount, spec.Accounts, orderCount)
	case orderCount/c.WorkerCount > math.MaxInt32:
		return fmt.Errorf("%d orders are too many for %d workers", orderCount, c.WorkerCount)
	}
	return nil
}

func (i Interface) usesHTTP() bool { return i == InterfaceHTTP || i == InterfaceBatch }
