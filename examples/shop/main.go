// Command shop runs two consecutive sales, makes a shop's usual mistakes in each, and corrects them while the sale
// runs. It then computes its books from the ledger and the sales' summaries alone, and compares them with the store.
//
//	go run ./examples/shop --address 127.0.0.1:7400
//
// It needs the admin role, from $JORVIK_TOKEN. Its rows are permanent, so do not run it on a production cluster.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/jorvik-market/jorvik/client"
)

func main() {
	addresses := flag.String("address", "127.0.0.1:7400", "gRPC addresses of gateways, separated by commas")
	prefix := flag.String("prefix", rand.Text()[:4]+"-", "the start of every ID, which must be unused")
	flag.Parse()
	store, err := client.New(client.Config{Addresses: strings.Split(*addresses, ","), Token: os.Getenv("JORVIK_TOKEN")})
	if err == nil {
		err = (&shop{store: store, prefix: *prefix, output: os.Stdout}).runSales(context.Background())
		store.Close()
	}
	if err != nil {
		log.Fatal(err)
	}
}

// shop stores nothing of its own. Its items and accounts start at 0, so the ledger has every unit and every deposit.
type shop struct {
	store  *client.Client
	prefix string
	output io.Writer
}

var saleNames = []string{"week-1", "week-2"}

func (s *shop) runSales(ctx context.Context) error {
	for _, name := range saleNames {
		fmt.Fprintln(s.output, "Sale", name)
		if err := (&sale{shop: s, id: s.prefix + name}).runSteps(ctx); err != nil {
			return fmt.Errorf("sale %s: %w", name, err)
		}
	}
	computed, err := s.computeBooks(ctx)
	if err != nil {
		return err
	}
	computed.writeReport(s.output)
	if err := s.compareBooks(ctx, computed); err != nil {
		return err
	}
	fmt.Fprintln(s.output, "The books balance.")
	return nil
}
