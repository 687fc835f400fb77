"""Measures the lag, the lost writes and the promotion time of a standby in another region.

Usage: python3 -m bench.standby [--scale 4] [--rate 10000] [--duration 10] [--port 3306]
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

from bench.backup import get_cpu_seconds, time_statement
from tests.cluster.delay_proxy import run_delay_proxy
from tests.cluster.harness import BUILD_DIRECTORY, HOST, Cluster, Marketplace
from tests.cluster.s3_server import BUCKET, S3Server
from tests.cluster.standby import lose_region, wait_until_applied


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=4, help="of the marketplace")
    parser.add_argument("--rate", type=int, default=10000, help="statements a second")
    parser.add_argument("--duration", type=int, default=10, help="seconds before the failures")
    parser.add_argument("--round-trip-ms", type=int, default=80, help="between the regions")
    parser.add_argument(
        "--remote-site",
        choices=("source", "standby"),
        default="source",
        help="the cluster whose region lacks the bucket",
    )
    parser.add_argument("--port", type=int, default=3306)
    options = parser.parse_args()
    s3_port, proxy_port = options.port + 98, options.port + 99
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY)))
        os.environ.update(stack.enter_context(S3Server(directory / "s3", s3_port)).node_environment)
        stack.enter_context(run_delay_proxy(proxy_port, s3_port, options.round_trip_ms / 1000))

        def start_cluster(name: str, base_port: int) -> Cluster:
            port = proxy_port if name == options.remote_site else s3_port
            os.environ["TWINLEAF_S3_ENDPOINT"] = f"http://{HOST}:{port}"
            layout = {"threads": 2, "partitions": 64, "memory_limit": "2GiB"}
            return stack.enter_context(Cluster(directory / name, base_port, 3, **layout))

        source = start_cluster("source", options.port)
        standby = start_cluster("standby", options.port + 100)
        Marketplace(source, options.scale).load()
        start_time = time.monotonic()
        time_statement(source, f"SET GLOBAL log_archive = 's3://{BUCKET}/log'")
        time_statement(standby, f"START STANDBY FROM 's3://{BUCKET}/log'")
        with standby.connect() as connection:
            wait_until_applied(connection)
        copy_seconds = time.monotonic() - start_time
        initial_cpu_seconds = get_cpu_seconds(standby, "leaf")
        loss = lose_region(source, standby, options.scale, options.rate, options.duration)
        assert not loss.missing_early_ids
        print(
            f"first copy {copy_seconds:.1f} s; highest lag {loss.max_lag_seconds:.2f} s; "
            f"lost {loss.lost_seconds:.2f} s; serves after {loss.promotion_seconds:.2f} s; "
            f"CPU of its leaves {get_cpu_seconds(standby, 'leaf') - initial_cpu_seconds:.1f} s"
        )


if __name__ == "__main__":
    main()
