// Package dialingtest replaces the process's nameservers.
package dialingtest

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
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
				addresses := getAddresses()
				answerQuery(server, func(string) [][4]byte { return addresses })
			case <-t.Context().Done():
			}
		}()
		return deadlineFreeConnection{client}, nil
	}}
}

var (
	registeredNames sync.Map // Maps a host name to its getAddresses.
	nameCount       atomic.Int64
)

// ServeRegisteredNames makes the process's nameserver answer only the names of RegisterName. TestMain calls it.
func ServeRegisteredNames() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			answerQuery(server, func(name string) [][4]byte {
				if getAddresses, isRegistered := registeredNames.Load(name); isRegistered {
					return getAddresses.(func() [][4]byte)()
				}
				return nil
			})
		}()
		return deadlineFreeConnection{client}, nil
	}}
}

// RegisterName returns a new host name that resolves to the IPv4 addresses that getAddresses returns, until
// the test ends. It requires ServeRegisteredNames. The test may be parallel.
func RegisterName(t *testing.T, getAddresses func() [][4]byte) string {
	name := fmt.Sprintf("host-%d.test.", nameCount.Add(1))
	registeredNames.Store(name, getAddresses)
	t.Cleanup(func() { registeredNames.Delete(name) })
	return name
}

// GetLoopback is a getAddresses for SetNameserver.
func GetLoopback() [][4]byte { return [][4]byte{{127, 0, 0, 1}} }

// deadlineFreeConnection makes the test independent of the timeout in resolv.conf.
type deadlineFreeConnection struct{ net.Conn }

func (deadlineFreeConnection) SetDeadline(time.Time) error { return nil }

// answerQuery speaks DNS over TCP. After any failure the lookup fails.
func answerQuery(connection net.Conn, getAddresses func(name string) [][4]byte) {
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
	question := message.Questions[0]
	if addresses := getAddresses(question.Name.String()); question.Type == dnsmessage.TypeA {
		for _, address := range addresses {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address}})
		}
	}
	if response, err := message.Pack(); err == nil {
		_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	}
}
