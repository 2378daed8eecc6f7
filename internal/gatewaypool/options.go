package gatewaypool

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

type authorization map[string]string

func (a authorization) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return a, nil
}

func (authorization) RequireTransportSecurity() bool { return false }

func getDialOptions(config client.Config) []grpc.DialOption {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(jorvikv1.Codec{}), grpc.MaxCallRecvMsgSize(256<<20)),
		grpc.WithStaticStreamWindowSize(16 << 20),
		grpc.WithStaticConnWindowSize(16 << 20),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}),
	}
	if config.TLS != nil {
		options[0] = grpc.WithTransportCredentials(credentials.NewTLS(config.TLS))
	}
	if config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(authorization{"authorization": "Bearer " + config.Token}))
	}
	return options
}
