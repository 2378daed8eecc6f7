package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// Ping returns nil as soon as a gateway responds. It does not check the storage nodes.
func (c *Client) Ping(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sendCheck := func(connection grpc.ClientConnInterface) error {
		_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	}
	results, successes := make(chan error, 1), make(chan struct{}, 1)
	go func() { results <- sendCheck(retryingConnection{c}) }()
	// That call spends FailoverTimeout on each silent gateway, so a slow one is joined by a check of every gateway.
	isChecked := map[*gateway]bool{}
	for {
		select {
		case err := <-results:
			return err
		case <-successes:
			return nil
		case <-time.After(c.config.FailoverTimeout / 4):
		}
		for _, g := range c.listGateways() {
			if !isChecked[g] {
				isChecked[g] = true
				go func() {
					if sendCheck(g.connection) == nil {
						sendSignal(successes)
					}
				}()
			}
		}
	}
}
