// Command checkout is a small HTTP checkout service on the Jorvik client. It shows safe retries, what to do
// with an unknown outcome, a payment that times out, and a fulfilment consumer that resumes from its cursor.
//
//	go run ./examples/checkout --address 127.0.0.1:7400
//	curl -X PUT localhost:8080/checkouts/cart-1 -d '{"shopper_id": "alice", "item_id": "lamp", "quantity": 1}'
//	curl -X POST localhost:8080/checkouts/cart-1/pay
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"net/http"
	"os"
	"strings"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func main() {
	addresses := flag.String("address", "127.0.0.1:7400", "gRPC addresses of gateways, separated by commas")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "HTTP address of this service")
	paymentTimeout := flag.Duration("payment-timeout", 15*time.Minute, "how long an unpaid order keeps its stock; a repeated checkout needs the same value")
	cursorPath := flag.String("cursor-file", "fulfilment.cursor", "where fulfilment keeps its position")
	flag.Parse()
	if maxTimeout := math.MaxUint32 * time.Millisecond; *paymentTimeout < 0 || *paymentTimeout > maxTimeout {
		log.Fatalf("--payment-timeout is %v, expected 0 to %v", *paymentTimeout, maxTimeout)
	}
	log.Fatal(serveCheckout(strings.Split(*addresses, ","), *listenAddress, *paymentTimeout, *cursorPath))
}

// serveCheckout returns client.ErrClusterMismatch once the gateways serve another cluster. It creates no new client,
// because only an operator can tell a restored copy from a wrong cluster.
func serveCheckout(addresses []string, listenAddress string, paymentTimeout time.Duration, cursorPath string) error {
	// One client serves all requests, so that it can batch their orders. Timeout is how long a shopper
	// waits before the page says "pending".
	store, err := client.New(client.Config{Addresses: addresses, Token: os.Getenv("JORVIK_TOKEN"), Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer store.Close()
	server := &http.Server{Addr: listenAddress, Handler: newHandler(store, paymentTimeout), ReadTimeout: 10 * time.Second}
	stopErrors := make(chan error, 2)
	go func() {
		for ; ; time.Sleep(time.Second) {
			err := fulfilOrders(context.Background(), store, cursorPath, func(order *jorvikv1.Order) error {
				log.Printf("shipping order %s to %s", order.OrderId, order.ShopperId)
				return nil
			})
			if errors.Is(err, client.ErrClusterMismatch) {
				stopErrors <- fmt.Errorf("%w; if that cluster is a restored copy, start this service again", err)
				return
			}
			log.Printf("fulfilment stopped, and will resume: %v", err)
		}
	}()
	log.Printf("listening on %s", listenAddress)
	go func() { stopErrors <- server.ListenAndServe() }()
	return errors.Join(<-stopErrors, server.Close())
}
