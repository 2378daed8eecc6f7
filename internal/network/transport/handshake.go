package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	handshakeTimeout = 5 * time.Second
	// acknowledgmentTimeout is TCP_USER_TIMEOUT. It ends a connection whose data the peer's kernel does not acknowledge,
	// or whose peer has stopped reading, as when it is paused. Redialing finds a healed network sooner than TCP's backoff does.
	acknowledgmentTimeout = 3 * time.Second
)

// keepAlive detects a dead peer of an idle connection. On Linux acknowledgmentTimeout takes the place of Count.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: time.Second, Count: 3}

// endpoint is the process at the other end of a connection, by its own account.
type endpoint struct {
	address     keyspace.Address
	incarnation incarnation
}

// runClientHandshake runs the dialer's handshake up to its incarnation. Until the caller
// sends that, closing the connection has no effect on the acceptor.
func (c *connection) runClientHandshake(own Hello) (acceptor endpoint, err error) {
	var hello Hello
	if err = c.prepareStream(true); err == nil {
		_, err = c.stream.Write(own.encode())
	}
	if err == nil {
		hello, err = ReadHello(c.reader)
	}
	acceptor.address = hello.Address
	if err == nil {
		acceptor.incarnation, err = readIncarnation(c.reader)
	}
	return acceptor, c.finishHandshake(err)
}

// runServerHandshake runs the acceptor's handshake.
func (c *connection) runServerHandshake() (dialer endpoint, isBulk bool, err error) {
	if err := c.prepareStream(false); err != nil {
		return endpoint{}, false, c.finishHandshake(err)
	}
	hello, err := ReadHello(c.reader)
	dialer.address = hello.Address
	// A dialer whose hello is invalid gets the reply too, so that it can log the mismatch.
	_, writeErr := c.stream.Write(encodeAcceptorHello(c.network.address, c.network.incarnation))
	if err = cmp.Or(err, writeErr); err == nil {
		dialer.incarnation, err = readIncarnation(c.reader)
	}
	return dialer, hello.IsBulk, c.finishHandshake(err)
}

func (c *connection) prepareStream(isDialer bool) error {
	if socket, isTCP := c.socket.(*net.TCPConn); isTCP {
		if err := errors.Join(socket.SetKeepAliveConfig(keepAlive), SetUserTimeout(socket, acknowledgmentTimeout)); err != nil {
			return err
		}
	}
	if err := c.stream.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if c.network.config.TLS != nil {
		if err := c.startTLS(isDialer); err != nil {
			return err
		}
	}
	c.reader = bufio.NewReaderSize(c.stream, smallReadBufferSize)
	return nil
}

// finishHandshake closes the connection if the handshake failed with err.
func (c *connection) finishHandshake(err error) error {
	if err == nil {
		err = c.stream.SetDeadline(time.Time{})
	}
	if isTLSAlert(err) {
		err = fmt.Errorf("%w: %w", errProtocol, err)
	}
	if err != nil {
		c.close(err)
	}
	return err
}

// isTLSAlert reports whether err is how crypto/tls reports the alert of a peer that rejects our certificate.
func isTLSAlert(err error) bool {
	alert, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && alert.Op == "remote error"
}

func (c *connection) startTLS(isDialer bool) error {
	wrap, config := tls.Server, c.network.config.TLS
	if isDialer {
		wrap, config = tls.Client, security.GetDialerConfig(config)
	}
	stream := wrap(c.stream, config)
	c.stream = stream
	err := stream.Handshake()
	if plaintext, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && plaintext.Conn != nil {
		// Any reply that is not a hello makes the peer log that --cert-dir may differ.
		_, _ = io.WriteString(plaintext.Conn, "this address requires TLS\n")
	}
	if _, isNetworkError := errors.AsType[net.Error](err); err == nil || isNetworkError || errors.Is(err, io.EOF) {
		return err
	}
	return fmt.Errorf("%w: %w", errProtocol, err)
}
