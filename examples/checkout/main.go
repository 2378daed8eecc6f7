// Command checkout is a small HTTP checkout service on the Jorvik client. It shows safe retries and
// what to do with an unknown outcome.
//
//	go run ./examples/checkout --address 127.0.0.1:7400
//	curl -X PUT localhost:8080/checkouts/cart-1 -d '{"shopper_id": "alice", "item_id": "lamp", "quantity": 1}'
package main

import (
	"flag"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/client"
)

func main() {
	addresses := flag.String("address", "127.0.0.1:7400", "gRPC addresses of gateways, separated by commas")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "HTTP address of this service")
	flag.Parse()
	log.Fatal(serveCheckout(strings.Split(*addresses, ","), *listenAddress))
}

func serveCheckout(addresses []string, listenAddress string) error {
	// One client serves all requests, so that it can batch their orders. Timeout is how long a shopper
	// waits before the page says "pending".
	store, err := client.New(client.Config{Addresses: addresses, Token: os.Getenv("JORVIK_TOKEN"), Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer store.Close()
	log.Printf("listening on %s", listenAddress)
	server := &http.Server{Addr: listenAddress, Handler: newHandler(store), ReadTimeout: 10 * time.Second}
	return server.ListenAndServe()
}
