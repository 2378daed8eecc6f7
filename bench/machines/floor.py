#!/usr/bin/env python3
"""Measures the floor of an order's latency: two bare TCP round trips in series, each to a random server."""

import argparse
import json
import random
import socket
import socketserver
import time
from collections import Counter
from pathlib import Path

PAYLOAD = bytes(200)
ROUND_TRIP_COUNT = 2
SAMPLES_PER_SECOND = 100
IDLE_SECONDS = 5
TIMEOUT_SECONDS = 1


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while data := self.request.recv(len(PAYLOAD)):
            self.request.sendall(data)


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 128


def serve_echoes(options) -> None:
    EchoServer(parse_address(options.address), EchoHandler).serve_forever()


def make_round_trip(connection: socket.socket) -> None:
    connection.sendall(PAYLOAD)
    received_count = 0
    while received_count < len(PAYLOAD):
        data = connection.recv(len(PAYLOAD))
        if not data:
            raise ConnectionResetError("the echo server closed the connection")
        received_count += len(data)


def measure_interval(connections: list[socket.socket], start: float, end: float) -> Counter:
    """Returns the number of samples by their microseconds, rounded to two digits. A failed peer is dropped."""
    counts = Counter()
    time.sleep(max(start - time.time(), 0))
    while connections and time.time() < end:
        started = time.perf_counter()
        try:
            for _ in range(ROUND_TRIP_COUNT):
                connection = random.choice(connections)
                make_round_trip(connection)
        except OSError as error:
            print(f"floor: dropping a server: {error}", flush=True)
            connections.remove(connection)
            connection.close()
            if not isinstance(error, TimeoutError):
                continue
        seconds = time.perf_counter() - started
        counts[int(float(f"{seconds * 1e6:.2g}"))] += 1
        time.sleep(max(1 / SAMPLES_PER_SECOND - seconds, 0))
    return counts


def measure_floor(options) -> None:
    connections = []
    for peer in options.peers:
        try:
            connections.append(socket.create_connection(parse_address(peer), TIMEOUT_SECONDS))
            connections[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        except OSError as error:
            print(f"floor: {peer}: {error}", flush=True)
    idle = measure_interval(connections, options.start_at - IDLE_SECONDS, options.start_at)
    loaded = measure_interval(connections, options.start_at, options.start_at + options.seconds)
    options.output.write_text(json.dumps({"idle": idle, "loaded": loaded}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    command = commands.add_parser("serve", help="echo what arrives")
    command.add_argument("address")
    command.set_defaults(function=serve_echoes)
    command = commands.add_parser("measure", help=f"measure during a run, and for {IDLE_SECONDS} s before it")
    command.add_argument("output", type=Path)
    command.add_argument("--start-at", type=int, required=True)
    command.add_argument("--seconds", type=int, required=True)
    command.add_argument("--peers", nargs="+", required=True)
    command.set_defaults(function=measure_floor)
    parsed_options = parser.parse_args()
    parsed_options.function(parsed_options)
