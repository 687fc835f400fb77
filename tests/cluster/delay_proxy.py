"""A TCP proxy on loopback that adds the round-trip time of a link between regions."""

from __future__ import annotations

import asyncio
import contextlib
import multiprocessing
import socket
import time
from collections.abc import Iterator

from tests.cluster.harness import HOST

CHUNK_SIZE = 1 << 20


async def forward_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def receive_chunks() -> None:
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_SIZE):
                chunks.put_nowait((time.monotonic() + delay_seconds, chunk))
        chunks.put_nowait((0, b""))

    receiver = asyncio.create_task(receive_chunks())
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (entry := await chunks.get())[1]:
            await asyncio.sleep(entry[0] - time.monotonic())
            writer.write(entry[1])
            await writer.drain()
    receiver.cancel()


async def serve_connections(
    listener: socket.socket, target_port: int, delay_seconds: float
) -> None:
    async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(2 * delay_seconds)  # The TCP handshake.
        target_reader, target_writer = await asyncio.open_connection(HOST, target_port)
        await asyncio.gather(
            forward_stream(reader, target_writer, delay_seconds),
            forward_stream(target_reader, writer, delay_seconds),
        )

    server = await asyncio.start_server(forward, sock=listener)
    await server.serve_forever()


@contextlib.contextmanager
def run_delay_proxy(port: int, target_port: int, round_trip_seconds: float) -> Iterator[None]:
    with socket.create_server((HOST, port)) as listener:
        process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(
                serve_connections(listener, target_port, round_trip_seconds / 2)
            )
        )
        process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()
