// Package dialingtest replaces the process's nameservers.
package dialingtest

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// No proxy may receive the tests' names, and net/http reads its environment only once.
func init() { _ = os.Setenv("NO_PROXY", "*") }

// SetNameserver makes every name resolve to the IPv4 addresses that getAddresses returns,
// after delay, until the test ends. No query leaves the process. The test must not be parallel.
func SetNameserver(t *testing.T, delay time.Duration, getAddresses func() [][4]byte) {
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			select {
			case <-time.After(delay):
				answerQuery(server, getAddresses())
			case <-t.Context().Done():
			}
		}()
		return deadlineFreeConnection{client}, nil
	}}
}

// GetLoopback is a getAddresses for SetNameserver.
func GetLoopback() [][4]byte { return [][4]byte{{127, 0, 0, 1}} }

// deadlineFreeConnection makes the test independent of the timeout in resolv.conf.
type deadlineFreeConnection struct{ net.Conn }

func (deadlineFreeConnection) SetDeadline(time.Time) error { return nil }

// answerQuery speaks DNS over TCP. After any failure the lookup fails.
func answerQuery(connection net.Conn, addresses [][4]byte) {
	var size uint16
	if binary.Read(connection, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	var message dnsmessage.Message
	if _, err := io.ReadFull(connection, query); err != nil || message.Unpack(query) != nil {
		return
	}
	message.Response, message.Authoritative = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		for _, address := range addresses {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address}})
		}
	}
	if response, err := message.Pack(); err == nil {
		_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	}
}
