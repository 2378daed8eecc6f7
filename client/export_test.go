package client

import "google.golang.org/grpc"

// AddDialOption applies option to the connection of each gateway.
func (c *Config) AddDialOption(option grpc.DialOption) {
	c.extraDialOptions = append(c.extraDialOptions, option)
}
