package process

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// HTTP2WindowSize bounds the unread request bodies of one HTTP/2 connection.
	HTTP2WindowSize = 256 << 10
	// MaxHeaderSize bounds the header of an HTTP/2 request, which compression lets a client send in a few bytes.
	MaxHeaderSize = 64 << 10
	// maxHTTP1HeaderSize holds a query string of 10,000 escaped identifiers of the maximum size.
	maxHTTP1HeaderSize = 4 << 20
	// headerTimeout bounds a TLS handshake, and then the header of a request.
	headerTimeout = 10 * time.Second
	// acceptRetryDelay follows a failed accept, as when the process has no free file descriptor.
	acceptRetryDelay = 50 * time.Millisecond
)

// HTTPHooks let the caller of ServeHTTP account for its connections. Each may be nil.
type HTTPHooks struct {
	// GetContext is http.Server.ConnContext.
	GetContext func(context.Context, net.Conn) context.Context
	// OnHTTP1State is http.Server.ConnState for HTTP/1.
	OnHTTP1State func(net.Conn, http.ConnState)
	// WrapHTTP2 returns the connection from which HTTP/2 frames are read, one at a time. It receives a *tls.Conn,
	// and its result must not have that type's ConnectionState method.
	WrapHTTP2 func(net.Conn) net.Conn
}

// HTTPServer is one http.Server for each protocol, because each has only one MaxHeaderBytes.
type HTTPServer struct{ http1, http2 *http.Server }

// ServeHTTP serves handler in the background until the returned server is shut down. The caller closes listener, which
// must bound the memory of unfinished headers. A nil tlsConfig means plaintext, and only HTTP/1.
func ServeHTTP(listener net.Listener, tlsConfig *tls.Config, handler http.Handler, hooks HTTPHooks, logger *slog.Logger) *HTTPServer {
	s := &HTTPServer{http1: newServer(nil, handler, logger), http2: newServer(nil, handler, logger)}
	s.http1.MaxHeaderBytes, s.http1.ConnState, s.http1.ConnContext = maxHTTP1HeaderSize, hooks.OnHTTP1State, hooks.GetContext
	if tlsConfig == nil {
		startServer(s.http1, listener, logger)
		return s
	}
	// The HTTP/2 server receives decrypted connections, so that WrapHTTP2 is above TLS.
	s.http2.ConnContext, s.http2.Protocols = hooks.GetContext, new(http.Protocols)
	s.http2.Protocols.SetUnencryptedHTTP2(true)
	if hooks.WrapHTTP2 == nil {
		hooks.WrapHTTP2 = func(secured net.Conn) net.Conn { return struct{ net.Conn }{secured} }
	}
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	http1Queue, http2Queue := newConnectionQueue(listener.Addr()), newConnectionQueue(listener.Addr())
	startServer(s.http1, http1Queue, logger)
	startServer(s.http2, http2Queue, logger)
	go acceptConnections(listener, logger, func(socket net.Conn) {
		secured := tls.Server(socket, tlsConfig)
		ctx, cancel := context.WithTimeout(http1Queue.lifetime, headerTimeout)
		defer cancel()
		if secured.HandshakeContext(ctx) == nil && secured.ConnectionState().NegotiatedProtocol == "h2" {
			http2Queue.deliverConnection(hooks.WrapHTTP2(secured))
		} else {
			http1Queue.deliverConnection(secured) // net/http reports a failed handshake, also to a client that has sent plaintext.
		}
	})
	return s
}

// Shutdown is http.Server.Shutdown.
func (s *HTTPServer) Shutdown(ctx context.Context) error {
	var http2Error error
	var shutdowns sync.WaitGroup
	shutdowns.Go(func() { http2Error = s.http2.Shutdown(ctx) })
	http1Error := s.http1.Shutdown(ctx)
	shutdowns.Wait()
	return errors.Join(http1Error, http2Error)
}

// Close is http.Server.Close.
func (s *HTTPServer) Close() error { return errors.Join(s.http1.Close(), s.http2.Close()) }

// acceptConnections calls serve in a new goroutine for each connection, until listener is closed.
func acceptConnections(listener net.Listener, logger *slog.Logger, serve func(net.Conn)) {
	for {
		switch socket, err := listener.Accept(); {
		case err == nil:
			go serve(socket)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			logger.Warn("accepting an HTTP connection failed", "address", listener.Addr().String(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// connectionQueue is a net.Listener of the connections that deliverConnection receives.
type connectionQueue struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newConnectionQueue(address net.Addr) *connectionQueue {
	q := &connectionQueue{address: address, connections: make(chan net.Conn)}
	q.lifetime, q.cancel = context.WithCancel(context.Background())
	return q
}

func (q *connectionQueue) deliverConnection(connection net.Conn) {
	select {
	case q.connections <- connection:
	case <-q.lifetime.Done():
		_ = connection.Close() // No request has been read from it.
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.cancel()
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return q.address }

func newServer(tlsConfig *tls.Config, handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:                      handler,
		DisableGeneralOptionsHandler: true, // It would answer "OPTIONS *" outside the handler's limits.
		TLSConfig:                    tlsConfig.Clone(),
		ReadHeaderTimeout:            headerTimeout,
		ReadTimeout:                  time.Minute,
		WriteTimeout:                 2 * time.Minute,
		IdleTimeout:                  2 * time.Minute,
		MaxHeaderBytes:               MaxHeaderSize,
		HTTP2:                        &http.HTTP2Config{MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: HTTP2WindowSize},
		ErrorLog:                     slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

func startServer(server *http.Server, listener net.Listener, logger *slog.Logger) *http.Server {
	go func() {
		var err error
		if server.TLSConfig != nil {
			err = server.ServeTLS(listener, "", "")
		} else {
			err = server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
			logger.Error("HTTP server stopped", "address", listener.Addr().String(), "error", err)
		}
	}()
	return server
}
